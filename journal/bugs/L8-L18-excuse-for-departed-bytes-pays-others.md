# L8 and L18: An excuse for bytes that have left the holds pays other held bytes

**Found by** the tester who checked clients' records against the promises.

**How it showed.** L8: the observing stage paid 400 MiB whose leecher fell silent, and the site then switched to holding. Twenty windows later the swarm excused those bytes, and the allowance paid 50 MiB of an own transfer. Of 120 random members, 41 were paid wrongly, and 11 after an expiry.
L18: after a release, another swarm withdrew an excuse and renewed it, and 22 MiB of an own transfer were paid.

**Cause.** The judge keeps only sums of a member's excuses, and the ledger paid any holds once the excused ones had run out.

**What failed.** The first fix kept a late excuse from other torrents for every fate, as was done for released bytes. It left 1 and 2 of the 120, which were L18. It also made the trial's report wrong, since an excuse for observed bytes does count under the other stages.

A first bound counted all holds of the finding's own torrent, and left 9 and 6: any finding on the own transfer's torrent then paid it.

**Fix.** Under `AdvancesNeedExcusedHolds` the holds bound the allowance. If a step has advanced more than can be excused, the ledger has it judged again with that bound, which the step records, and the judge corrects its sum.

**What is left.** An excuse names no window, so one for departed bytes can still pay other holds of the same torrent.

**Cost.** A second judging of the few steps that advance earlier bytes past the marked ones. Honest credit in `hard`, `crashes` and `vanishing` was the same to 0.01 points, on one seed with 200 members.

**Tests.** `TestAnExcuseForBytesThatHaveLeftTheHoldsPaysNoOthers` and `TestAnExcuseThatIsWithdrawnAndRenewedAfterAReleasePaysNoOtherBytes`.
