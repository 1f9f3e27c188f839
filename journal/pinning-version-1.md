# Pinning version 1 of the scorer and the judge

Version 1 must replay what it recorded for as long as anything of it is kept. A review lowered each of its constants in turn, and 68 of 230 changes
passed every test, the golden digest included. A digest of one scenario covers only the branches that the scenario takes.

A large random corpus would cover more, but the candidates alone were 93 MB. So the corpus was chosen by mutation.

1. 36a7eba ran 19 simulated mixes of hard honest cases and cheats, with audits, and four recorded traces. It wrote a sample of their windows with a digest of each
   result. It also put sampled members' findings through a real member shard, with some pardons, dismissals, revocations and expiries, and wrote the snapshot and archive.
   Each was written with and without compact history.
2. Each of 315 numeric literals (all but 0, 1, the encodings' and the sort's) was lowered by a tenth, or by one. The changed build was tried on what had been chosen so far,
   and then on the other candidates, smallest first. The first that differed was kept.

Real windows caught 268 changes and missed 45. One change did not compile, and one did not finish. The guess that hard scenarios would reach nearly
everything was wrong: no simulated torrent lacks a size, no multiplier lies between 0 and 100%, and no audit ends near its tolerance. So 36a7eba then scored
randomly edited copies of the candidates, which caught half of the rest.

22 changes are still missed. Three leave a zero as it was, and seven move a guard against underflow or overflow. The others are thresholds that no candidate
lies close to, such as the 128 machines that a record keeps, and the count of machines that flags one.

The corpus has 101 windows and 20 histories, of which 42 windows were added at random so that every scenario has some. It is 360 kB and replays in 0.2 s
(`TestVersion1ReplaysItsCorpus`). It also pins each verdict's reason, which is computed when it is read.

The old test of the error bound had a member that "blocks witnesses" and claimed nothing, so it had no verdict to check. It now uploads to outside peers in half of
its audits. One that does so in all of them is convicted by version 1, which is why that version's convictions are reopened.
