# J19: One member's slow requests pass for an overload

**Found by** the tester of limits.

**How it showed.** On an idle cluster, a leecher with a limit of slots took 5.5 s to send each announce, and got 503. A faker on twelve other torrents of that shard stayed good, and its verdicts blamed an overload.

**Cause.** A request's time in the node began with its first byte, so the client's own slowness used it up. Any one refusal then counted toward an overload of the whole shard.

**Fix.** A request arrives once it is whole, and the time that it took counts as a delay on its way. That also keeps slow senders out of the gate's mean wait. Refusals of fewer than 16 members in a second excuse only the torrents that they were for, in the way that a lack of memory does.

The report also asked for a share of the shard's announces. That needs a shared counter on every announce's way, and was left out: sixteen accounts that find a new way to be refused could still shield a shard. A backlogged port still counts for all shards.

**Cost.** A lock for each refusal, until a second has had sixteen members.

**Tests.** `TestARequestThatIsSentSlowlyArrivesOnceItIsWhole` and `TestRefusalsOfAFewMembersExcuseOnlyTheirTorrents`.
