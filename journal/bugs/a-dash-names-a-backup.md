# `backup -` wrote a file named `-`

**Found by** the fourth tester of the operator's tools.

**How it showed.** `lanternhold backup - > nightly.zip` exited 0. The file had only the summary, and the backup lay in the working directory.

**Cause.** The parser passes `-` on for a path, and `import` and `access-log` do take it for a stream. A backup is verified before it gets its name, so it needs a file.

**Fix.** Every argument and flag that must be a path refuses `-`.

**Test.** `TestACommandLineThatCouldBeMisreadIsRefused` in `cmd/lanternhold`.
