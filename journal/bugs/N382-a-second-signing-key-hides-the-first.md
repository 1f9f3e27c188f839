# N382: a key file with an old and a new key refused the old backup

**Found by** a tester of the tools, as a lead from reading.

**How it showed.** In a test of the reader, with two key files joined into one.

**Cause.** The last line with a signing key replaced the earlier ones.

**Fix.** A signature by any of the file's keys is accepted.

**What stays.** If the old key signs nothing, the joined file still refuses its backup, and names `--allow-unsigned`. Accepting it would let whoever has the old public key put a forgery in the new backup's place.

**Test.** `TestAKeyFileWithAnOldAndANewSigningKeyOpensTheBackupsOfBoth`.

**Cost.** None.
