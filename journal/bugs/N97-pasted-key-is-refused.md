# N97: a pasted backup key is refused

**Found by.** The tester of faults from public reports.

**How it showed.** With a trailing space, an indent or a byte order mark, the right key was "not an identity".

**Cause.** age takes each line as it is.

**Fix.** The file is decoded by its byte order mark, and each line is trimmed. An error names the line, without repeating it.

**Test.** `TestAKeyIsReadAsItWasPasted`.

**Cost.** None.
