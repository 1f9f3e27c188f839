# import stops at an unreadable folder, and skips a linked one

**Found by.** The tester of the operator's tools, in the second pass over 79328b7.

**How it showed.** With a `lost+found`, or a subfolder that was a link, 20 of 40 files loaded. The second exited 0.

**Cause.** The walk returned its first error, and followed no links.

**Fix.** It follows links, enters each folder once, and lists what it cannot read among the skipped.

**Test.** `TestAFolderIsFollowedThroughLinksAndPastWhatCannotBeRead`.
