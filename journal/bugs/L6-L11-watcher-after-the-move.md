# A watcher goes on after the move, and never copies a large removal

**Found by** the second tester of clients and connectors.

**How it showed.** A forgotten watcher unregistered live torrents and undid calls (L6). After one large removal it copied none of that kind again (L11).

**Cause.** It looked for a move only at its start, and its writes named no writer. It spared a large removal in every pass, and has no approvals.

**Fix.** Before each pass it looks at the bridge's tables and at the lease, and exits. Its writes name a writer, which the move supersedes, so one that is under way is refused too. A large removal is copied after three passes.

**Cost.** Of two watchers on one cluster, the earlier exits at its next write.

**Tests.** `TestAWatcherWritesNothingOnceTheSiteHasMovedIn` holds a deletion back across the move. `TestAWatcherCopiesALargeRemovalThatLasts`.
