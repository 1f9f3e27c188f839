# N680: the download of a torrent or member that came with a mistake was refunded whole

**Found by** the tester of [the bills](../bills-by-window.md), which brought it, on real processes.

**How it showed.** A torrent was added at 300%, and set to 100% two windows after a download. The repricing left 0 MiB of 100. A mistaken `up_percent` did the same to a plain download.

**Cause.** A bill is compared with the multipliers up to its window's end. Until then that torrent had only mistaken ones, and the empty range of prices ended at zero.

**Fix.** Such a torrent or member is priced by what replaced the mistake, however much later.

**Test.** `TestADownloadOfWhatCameWithAMistakeCostsThePriceThatReplacedIt`.

**Cost.** It reads nothing more.
