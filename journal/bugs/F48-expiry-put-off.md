# Held bytes did not expire while a member had other bytes held and released

**Found by** the tester of verdicts and credit.

**How it showed.** With an expiry of 20 s, 512 MiB were still held after 121 s.

**Cause.** A release came out of the oldest held bytes, whichever it was for.

**Fix.** A release comes out of the bytes of its own windows, and an advance out of the newest.

**Cost.** None.

**Test.** `TestReleasesDoNotPutOffTheExpiryOfOtherBytes` in `internal/core/judge/v2`.
