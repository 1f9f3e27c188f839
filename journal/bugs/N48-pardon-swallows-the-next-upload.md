# N48: a pardon swallowed the member's next upload

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** Only 23 MiB of a second GiB were paid, although its leecher was charged for all.

**Cause.** A period took downloads that began before its window's end, even after its last claim. It spent them on the pardoned claim, and the second claim was left with a gap.

**Fix.** A lone uploader's period never borrows a download that began after its claims had ended. Pardoned bytes excuse their own gap, count as believed for the downloads that no other member claims, and take such backing last. A closed period that has some takes no download that began after its claims had ended, and passes the backing that it has not used to the member's next claim.

The first attempt kept such downloads from every closed period too, and out of the estimate of an open one. On their tests' seeds `outage-cheats` were then paid 52% in place of 24%, and `fakers-excused-known` 100% in place of 94%, so it was taken back. Other seeds vary by as much, so that may have been chance. Denying the loan to periods with several uploaders too raised the pay of `ring-rotating` by 0.3 points on the same announces.

**Test.** `TestAPardonLeavesTheNextDownloadToTheNextClaim`.

**Cost.** None.
