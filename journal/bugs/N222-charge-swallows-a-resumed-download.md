# N222: a charge swallowed the download after a resume

**Found by** the tester of real clients, on real processes.

**How it showed.** Staff charged half a torrent. The client resumed under its peer id and reported the other half, and was billed about 16 MiB of 32.

**Cause.** A start under the same peer id began a run only if `left` had fallen since the last announce. After a `stopped` it is equal.

**Fix.** It begins one after a `stopped`, or if `left` is below that of the last start and no higher than any since. The second case covers a lost `stopped`.

**Test.** `TestAChargeLeavesAResumedDownloadAlone`.

**Cost.** A client that lies about `left` too, and whose `stopped` is lost, still has its next download set against the charge.
