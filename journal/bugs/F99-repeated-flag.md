# `--clients` given twice kept only the last

**Found by** the tester of the API and the commands.

**How it showed.** `policy site --clients=-qB4 --clients=-TR4` locked every qBittorrent out.

**Cause.** The parser replaces a pointer's value at each occurrence, also if it points to a list.

**Fix.** Optional lists add up. Any other flag that is given twice is refused, and so is `--config` beside `--api` or `--token`, which it overrode in silence.

**Cost.** A script that overrides a flag by repeating it now fails.

**Test.** `TestTheOccurrencesOfAListAddUp` and `TestACommandLineThatCouldBeMisreadIsRefused` in `cmd/lanternhold`.
