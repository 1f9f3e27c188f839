# N220 and N225: libtorrent's second stopped at another URL

**Found by.** The tester of clients, who attacked the fix of N22.

**How it showed.** N220: a graceful pause beside a stalled node counted 24.2 MB for 12.4. N225: a pause, an edit of the URL and a short run counted 6.9 of 10.2.

**Cause.** N22's fix knew only the order in which the higher `stopped` comes last, and did not see a start between the two.

**Fix.** Two `stopped`s at different URLs within a patience may be one run's in either order, unless the second echoes a start that came after the first.

**Test.** `TestAGracefulPauseCountsARunOnce` and `TestARunAtAnEditedURLIsNoFailOver`.

**Cost.** A short run at another URL is lost if the reply to its start is.
