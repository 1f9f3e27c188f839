# A faker was paid what a late seeder had sent

**Found by** the developer of the witnesses, in one run of the test with real clients on a loaded machine.

**How it showed.** `faker-unreachable-shown` was credited one copy, 2.1 of 42 MB, against a limit of 1%. That run's windows were not kept, and four runs together on three busy cores did not repeat it. So the cause below fits it, and is not proved to be its cause.

**Cause.** Payment takes a member to have sent whatever the others' claims leave of the downloads. A claim counts in the books only as far as anyone can have received it. So where the real sender's claim is late or lost, the books balance, and a faker gets exactly that copy, even if it claims ten and its record is a faker's beyond doubt. The fix of K29 left this open.

**Fix.** Where witnesses can audit, a member with no piece, download or good record gets none of what the others leave if it claims over 1.3 times as much, or if its other claims are a faker's. The period is kept for its first good piece.

**What was tried.** The windows of the four real runs were scored again 1,261 times, each time one torrent with the claims of at most one real uploader left out.

| rule | times a faker was paid |
| --- | --- |
| before | 7, from 2.2 to 11.7 MB |
| with the limit of 1.3 times | 7 |
| with the record too | 0 |

The limit alone is what stops a newcomer, which has no record yet. I guessed wrongly that the balanced swarm gave the faker a good record, and built a stricter test of records. It changed nothing, and was dropped.

**What is left.** A newcomer whose false claim happens to fit the late seeder's bytes is paid, since nothing tells it from that seeder: a true claim on time and a false one later give the same announces. `TestKnownBugAFakerWhoseClaimFitsTakesALateSeedersCopy` shows it. That the faker's period kept the download from a later seeder has [a fix of its own](a-faker-keeps-a-late-seeders-backing.md).

**Cost.** A seeder that no witness has met, and much of whose upload went to unseen leechers, waits for its first good piece for the seen part too. Such a period is kept for up to 2,048 intervals.

**Test.** `TestAFakerDoesNotGetTheCopyOfASeederThatReportsLate` and `TestAKnownFakerGetsWhatOthersLeaveOnlyAfterAGoodPiece` in `internal/core/score/v2`.

**Both fixes together**, with [that of the timing error](exact-books-held-for-timing.md), on 400 members and seeds 33000 and 33001: honest uploaders paid in time went from 99.6 to 100% in `ordinary`, from 83.6 to 88.6% in `hard`, and from 96.7 to 97.7% in `vanishing`. `hard` varies by several points between runs.

**At level 4** the test that was expected to fail here is an ordinary one: see [rivals](../rivals.md).
