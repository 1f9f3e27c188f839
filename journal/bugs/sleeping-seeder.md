# A seeder that slept twice lost upload that its leecher was charged for

**Found by** the tester of the core.

**How it showed.** With exact books it was paid 1,024 MiB of 2,048. This is also the kind of K28.

**Cause.** Its first claim used the newest download, which belonged to the second, and the second could not reach the older one.

**Fix.** A claim uses the oldest backing in its span first. Random swarms with sleeping peers then still left 7 of 1,500 short. So a sleeping leecher's place among the exchanges is kept, and a period waits to age 256 while one of its leechers has not reported a whole copy. After that none of 1,500 was short.

**Cost.** Periods with a small gap and an unfinished leecher are looked at about eight more times.

**Test.** `TestBytesThatAreKnownLateAreStillPaid`, and the odd seeds of `TestHonestMembersWithExactBooksArePaidInFull`, in `internal/core/score/v2`.
