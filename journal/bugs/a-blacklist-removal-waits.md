# A client that is taken off the blacklist is refused for another minute

**Found by.** The tester of the clients and connectors, in the second pass over 79328b7.

**How it showed.** UNIT3D calls before it deletes the row, and the bridge read the row at once.

**Cause.** One pass followed the call.

**Fix.** Passes follow at once, after 2 s and after 15 s. The same holds for a change of a group.

**Test.** `TestAClientListThatIsSavedAfterItsCallTakesEffect`.
