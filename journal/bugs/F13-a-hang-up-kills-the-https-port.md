# F13: any client that hangs up kills the HTTPS port

**Found by.** The tester of the core, and the reviewer of the design.

**How it showed.** A keep-alive client that closed or reset before its reply ended the TLS process with `signal: broken pipe`. Every other connection was dropped, and the port was closed for about 250 ms, as often as the client liked.

**Cause.** The child closed standard output to tell the node that it listened. The next accepted socket got descriptor 1, and Go ends a process whose write to descriptor 1 or 2 meets EPIPE.

**Fix.** The child points descriptor 1 at standard error in place of closing it, and ignores SIGPIPE. No other process of ours closes a standard descriptor. It costs nothing.

**Test.** `TestAClientThatHangsUpEndsOnlyItsConnection`. Its first form only closed the connection and passed without the fix. With a reset it failed 5 times of 5.
