# N81 (R60): a reloaded table unregisters torrents

**Found by.** The tester of the connectors.

**How it showed.** A table of 100 torrents was empty for 12 s, and every seeder was told "unregistered torrent".

**Cause.** A removal that was too small to need approval waited only 5 s for a second look.

**Fix.** A torrent that the site has made no call about is served until the table has lacked it for ten of the reconciler's periods. Every such wait begins anew when a lacked row comes back. It is then withheld, which refuses its clients as not approved, and is served again if its row returns. Only a call or the operator's approval deletes it.

**Cost.** A torrent whose deletion the site did not call about is served for ten minutes, and no longer for one. It then raises `BridgeWaits` until the operator approves its deletion, and figures for missing rows are kept until then.

**Test.** `TestASmallTableThatIsEmptyForSeveralPassesUnregistersNothing` and `TestAReloadThatStallsForLongUnregistersNothing`. Three tests that delete a row without a call now approve the deletion.

**What failed.** The first fix deleted after the ten minutes, so a load that stalled for longer still unregistered its last rows. No wait can tell that from a deletion without a call. Asking for approval alone would have gone on paying for deleted torrents. Withholding is right in both histories.
