# N706: a witness's draft lacked the result of a piece's hash check

**Found by** the tester of [R8's fix](R04-R08-R80-what-no-survivor-knows.md), which had caused it, on real processes.

**How it showed.** A witness was killed 5 s after a piece's last block. For 5 and 2 of 12 pieces it delivered the bytes, and no result.

**Cause.** Only payload asked for a draft, and that draft could come before the check.

**Fix.** A result asks for one too, and a draft needs no new bytes.

**Test.** `TestABlockIsDraftedAsSoonAsItIsRead`.

**Cost.** Up to one more draft for each piece.
