# A release put all its `doubted` on a torrent's old site id

**Found by** the tester of the changes to the feed. It came with the fix that names a release's torrent, and was never released.

**How it showed.** A member had 1 GiB held under one id and 2 GiB under the next, in one window. After a pardon the feed's `doubted` summed to -2 GiB for the first id and 2 GiB for the second. The credit was right.

**Cause.** A transfer's `doubted` was divided between the ids only if it was positive.

**Fix.** Both signs are divided alike.

**Test.** `TestAReleaseIsDividedAsItsVerdictWas` in `internal/api`.
