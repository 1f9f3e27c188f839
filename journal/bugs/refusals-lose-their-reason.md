# The roster's refusals lost their reason

**Found by** the second tester of the operator's tools.

**How it showed.** `cluster drain 2` of three nodes said "an earlier attempt at this request was refused", at the first attempt.

**Cause.** A refused write whose act has begun is run once more, and the fence had kept only the kind of the refusal.

**Fix.** The fence keeps the message too. So a client's own retry is told the reason as well, and so are staff's decisions.

**Cost.** A step takes 32 bytes in place of 24, and a refused one its message, for a week.

**Test.** `TestEveryAttemptAtARefusedStepIsToldWhy` in `internal/core/fsm`.
