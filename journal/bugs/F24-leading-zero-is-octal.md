# A leading zero was read as octal

**Found by** the tester of the API and the commands.

**How it showed.** `member erase 0017` erased member 15 for good, and `--up-percent 050` set 40.

**Cause.** The parser's own integer mappers take the base from the prefix.

**Fix.** Every integer kind has a decimal mapper, for all commands. `0x11` and `1_7` are refused.

**Cost.** Numbers in hex or with underscores no longer parse.

**Test.** `TestPaddedNumbersAreDecimal` and `TestACommandLineThatCouldBeMisreadIsRefused` in `cmd/lanternhold`.
