# J14: A revocation pays again what a release has paid

**Found by** the tester of credit.

**How it showed.** A witness machine had denied 512 MiB. Staff released that torrent's bytes and later revoked the machine, and 1,024 MiB were credited, half of them from an invention on another torrent.

**Cause.** The judge kept one sum of denials for each machine, and a revocation paid that much of the oldest holds. The same mistake paid twice after late backing, and after the observing stage. Late backing of bytes that a revocation had paid also paid others, on purpose, since nobody knew which had been paid.

**Fix.** Under `NamedDenials` the ledger keeps each denial by torrent and window (`ledger/denials.go`). Late backing lowers it to what its window still has unbacked. A revocation matches it against the holds and the departures, in the way that late backing is matched, and tells the judge how much is still held, forfeited, advanced or paid. A finding that arrives after its machine's revocation gets a revocation step of its own, in place of a second way of paying.

A denial from before level 7 has no name. It is still paid from the oldest holds, less all that staff have released. That errs toward holding, which a pardon can undo.

Putting the denial on the hold was weighed. Bytes that the allowance has paid have no hold, so a revocation could not have given the allowance back.

The report's lead on sure bytes was real by reading, and is mended too: a finding's sure bytes no longer count as far as they are for released ones. No test fails without that line, since the allowance also bounds it.

**What the next tester found.** Two ways were left, and both paid inventions. L24: once a revocation had left nothing unbacked, the ledger dropped its denials and the judge did not, so a second machine's sum passed for one of level 6. They now end together. L25: past 128 holds, merged ones kept the larger part's window, while the matching assumed the later one, so a denial or late backing found a later claim before the released bytes. They now keep the later window.

**Cost.** Some 30 bytes of state for each denial, until the member has nothing unbacked. A history step of a revocation has five more numbers.

**Tests.** `TestNoOrderOfReleasesRevocationsPardonsAndLateBackingPaysAByteTwice` draws 150 orders, and failed on the first. `TestARevocationMakesUpForExpiredBytesOnlyIfItsMachineDeniedThem` and `TestADenialOfLevel6IsStillPaidButNotAfterARelease` failed too, as did `TestTwoRevokedMachinesPayTheBytesThatBothDeniedOnce` and `TestReleasedBytesOfMergedHoldsAreNotPaidAgain` for L24 and L25. Repricings are not among the drawn steps.
