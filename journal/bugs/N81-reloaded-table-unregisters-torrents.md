# N81 (R60): a reloaded table unregisters torrents

**Found by.** The tester of the connectors.

**How it showed.** A table of 100 torrents was empty for 12 s, and every seeder was told "unregistered torrent".

**Cause.** A removal that was too small to need approval waited only 5 s for a second look.

**Fix.** A torrent that the site has made no call about is served until the table has lacked it for ten of the reconciler's periods. Every such wait begins anew when a lacked row comes back. A call, or the operator's approval, still deletes at once.

**Cost.** A torrent whose deletion the site did not call about is served for ten minutes, and no longer for one. A load that stalls for over ten minutes within its last 5% still unregisters the rest.

**Test.** `TestASmallTableThatIsEmptyForSeveralPassesUnregistersNothing`. Two tests that deleted a row without a call now wait for the deletion.

**Left.** A table that lacks a row for ten minutes looks the same whether its load has stalled or the site deleted the row without a call. The remedy left is to ask for approval of every such deletion, which would serve deleted torrents until an operator acts. `TestKnownBugAReloadThatStallsForTenMinutesUnregistersTorrents` shows it.
