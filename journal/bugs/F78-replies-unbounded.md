# Replies had no bound on memory

**Found by** the tester of stress.

**How it showed.** 200 requests for a list of 60,000 peers took a node to 6 GiB, and were answered long after their clients had left.

**Cause.** Nothing limited how many replies were made at once, and no read looked at its connection.

**Fix.** Each read takes a place in a room for its size until its reply is sent, waits 2 s at most, and otherwise gets 503. A list or a window moves to the smallest room only once it proves large. The two streams have a room of their own. A read, also the console's, ends at its next query once its client has left.

One budget of bytes was weighed. In its queue a large request holds up all small ones, and the size is not known beforehand.

**Cost.** A node makes two lists of over 5,000 peers at a time.

**Test.** `TestFewLargeListsAreMadeAtOnce` and `TestAReadStopsWhenItsClientLeavesAndNotWhenItHalfCloses` in `internal/api`.
