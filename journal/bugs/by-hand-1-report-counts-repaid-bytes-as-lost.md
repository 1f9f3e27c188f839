# By hand 1: The trial's report counts bytes that were paid back as lost

**Found by** a tester who used the console after the demo, a revocation and a pardon.

**How it showed.** A pardoned member's page said "204.1 MB made up for since", and it headed the list of those who would lose most with those bytes. The policy's Try did the same.

**Cause.** Both took what was judged less what was credited. Forfeited bytes that are made up for are never credited.

**Fix.** The report takes the record's withheld bytes. A trial's outcome has `compensated`, and the console shows what is paid and what is lost. A trial under another stage also ignores what the real holds said of a revocation.

**Cost.** None.

**Test.** `TestTheReportCountsNothingAsLostThatWasMadeUpFor`. It has no browser test of its own, since the page only prints those figures.
