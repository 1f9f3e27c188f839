# An account's own download backed its own upload

**Found by** the tester of verdicts and credit.

**How it showed.** An account alone in its swarms reported all but a MiB in one window, and the rest with a copy of upload in the next. It was awarded 32 GiB. A late download of its own, or a silent leecher's excuse, did the same.

**Cause.** Only a claim's reach left out the member's own download, and that by a rule of thumb. The pool that paid it did not know whose bytes it had.

**Fix.** The history says whose each download was, so the reach leaves out exactly the member's own. Payment is limited to the other members' [lots](../lots.md) as well.

**Cost.** As for F15.

**Test.** `TestNobodysDownloadBacksItsOwnUpload` in `internal/core/score/v2`, and the same property as F15.
