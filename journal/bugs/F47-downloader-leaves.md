# A downloader with no data avoided its possession audit by leaving

**Found by** the tester of verdicts and credit.

**How it showed.** It reported its free copy with `stopped`, and its uploader was paid four copies of four.

**Cause.** A download that no audit had reached backed uploads from age 6 on.

**Fix.** There is no such time limit. A downloader that leaves, or whose audit is open, backs nothing until it sends a good piece, whatever the swarm's sample says. See [proof of possession](../proof-of-possession.md).

**Cost.** Upload to a newcomer that leaves a freeleech torrent at once, and never serves a witness, earns only the allowance.

**Test.** `TestAFreeDownloadWaitsForItsMembersFirstPiece` and `TestAnotherMembersPieceDoesNotSpeakForOneThatWasNotMet` in `internal/core/score/v2`, and `TestShardsLearnWhetherAFreeDownloadCanBeAudited` in `internal/core/audit`.

**Two more forms** were found by the tester of these changes. An empty `stopped` after `completed` made no claim, so the member did not count as gone, and a record from 24 MiB of charged trades stood in for its piece. A seal now lists the free downloaders that have left, and a record stands in only where no witness can ask. A torrent also stayed unauditable after its file had come, so the planner now says which torrents have one as well. `TestAnotherMembersPieceDoesNotSpeakForOneThatWasNotMet`, `TestARecordIsNoProofOfAFreeDownload` and the planner's test have these cases.
