# J8: A free download that keeps its left is never asked, and is paid

**Found by** the tester of credit.

**How it showed.** A new account reported whole downloads with `left` at the torrent's size, beside one newcomer that had passed. 48 of 48 GiB were paid.

**Cause.** The planner went by `left`, and the scorer by `downloaded`. Whoever the planner did not ask counted as overlooked, and like the sample.

**Fix.** In [the record of proofs](../proof-records.md) a download is unasked only as far as a piece would have proved it while its member stayed. The rest is `ProofEvaded`, a miss. The script's seeder now gets the floor's 2.1 GiB, as with a falling `left`.

**Cost.** A newcomer that nobody asks backs uploads after five intervals, where it did at once.

**Tests.** `TestAnotherMembersPieceDoesNotSpeakForOneThatWasNotMet` has the case. The scenario is `puppets-lacking`.
