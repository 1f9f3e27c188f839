# `access-log` overwrote its input, and left passkeys readable

**Found by** the tester of the API and the commands.

**How it showed.** `--out access.log access.log` emptied the log and exited 0. A trace written over a file of mode 644 kept that mode.

**Cause.** The output was truncated before anything was read, and its mode was set only on creation.

**Fix.** An output that is the same file as an input, under any name, is refused. An existing trace gets mode 600 before it is written. The other commands that write files take no input file or demand a new output.

**Cost.** None.

**Test.** `TestAccessLogSparesItsInputsAndHidesItsOutput` in `cmd/lanternhold`.
