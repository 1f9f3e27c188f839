# Refused rows outlast a turn, so the move never ends

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** With 50 duplicate passkeys and a round trip of 30 ms, every try ran out of time.

**Cause.** The whole search for refused rows ran in one turn of 12 s, and a failed turn remembered nothing.

**Fix.** Each request of the search has its own turn, and what it sent is remembered.

**Test.** `TestTheSearchForRefusedRowsMayTakeLongerThanATurn`.
