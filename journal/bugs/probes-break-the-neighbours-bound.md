# What probes took broke an honest member's bound in a storm

**Found by** the developer of storms, in tracing honest suspects beside a lying host.

**How it showed.** Honest members that had been probed several times exceeded the bound by their neighbours by 6%. They were paid an eighth or less, and turned suspect.

**Cause.** The bound allowed 0.05 copies beyond what the neighbours fetched, and witnesses are nobody's neighbours. By arithmetic, one probe passes that on a torrent under 640 MiB.

**Fix.** From level 3 the bound also allows three probes and a tour's piece, where witnesses can audit.

**Cost.** The bound is looser for cheats too, by 0.05 copies on a torrent of 2 GB and about 0.2 on a small one.

**Test.** `TestWhatAuditsTakeBreaksNoBound` in `internal/core/score/v2/storm`.
