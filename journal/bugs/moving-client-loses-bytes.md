# A client that changes its port or address loses bytes

**Found by** the testers of the core and of the clients.

**How it showed.** libtorrent announced 16 MiB on a port that its gateway had mapped anew, and 0 counted. A client that moved around a resume had 1,600 or 1,200 of 1,800 MB. A leecher that stopped from a new address lost its whole download.

**Cause.** Each opened the reading as two clients, whose first announce is a base, and the lower reading counted for good.

**Fix.** From level 3 a new port at the same address opens none for a peer whose start was heard, and neither does a `stopped` without upload. Lower counters after a start are held only until the old endpoint has missed its turn. A client that returns to an old endpoint goes on with its run.

**Cost.** A second machine behind the same address whose start was lost counts what it has above the first one's marks, where that used to be its base.

**Tests.** `TestOneClientThatMovesLosesNoByte` in `internal/core/torrent`.
