# A seeder that announced a wrong left was never paid

**Found by** the tester of verdicts and credit.

**How it showed.** Its leecher's charged download matched its claim to the byte, and it was credited 0%.

**Cause.** A claim made with `left` equal to the size was taken for one without pieces.

**Fix.** Level 3 pays it from what the others' claims leave. A faker can announce any `left`, so the rule stopped only the careless.

**Cost.** The first version let fakers without pieces hold honest bytes. Such a claim therefore comes last: see [fakers-hold-a-small-storm.md](fakers-hold-a-small-storm.md).

**Test.** `TestBytesThatAreKnownLateAreStillPaid` in `internal/core/score/v2`.
