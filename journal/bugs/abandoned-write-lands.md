# A write whose client had given up was made over a later one

**Found by** the tester of the API's changes.

**How it showed.** Behind a relay that stalled for 6 s, 8 of 8 abandoned writes were made after the writes that corrected them.

**Cause.** The fix for K64 timed a request and its FIN by their arrival. Whatever delays both makes a close look like a fresh half-close.

**Fix.** That fix is undone, and its test is back as it was.

**Cost.** A half-closed write gets 503 again. See [K64](K64-half-closed-write.md).

**Test.** `TestAWriteWithoutAKeyIsDroppedOnceItsClientHasLeft` in `internal/api`.
