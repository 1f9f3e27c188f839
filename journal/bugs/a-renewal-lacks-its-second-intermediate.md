# A renewal with half its chain was taken

**Found by** the third tester of the operator's tools.

**How it showed.** A renewed file had only the first of two intermediate certificates. The node took it, and clients refused both ports.

**Cause.** Only the server certificate's own issuer was looked for. A wrong, expired or garbled second intermediate passed too.

**Fix.** The node follows the signatures as far as the file goes. A chain that the machine's roots accept is taken. Any other is refused if the one in use is accepted by them, if it ends below an intermediate of the one in use,
or if it is shorter and ends at another authority. A certificate that is not for servers is refused too.

Refusing every shorter chain was weighed. Authorities do shorten theirs, when a root no longer needs its cross-signature, and only the machine's roots tell that from a cut file.

**What cannot be seen.** Under a private root that the machine lacks, a chain may grow by a level, under new names, and come without its top. That looks like a move to another authority, and is taken.
The names in a certificate are not checked, since the node does not know its own, and the new file may be the correction of a wrong one.

**Cost.** A move to an authority that the machine does not trust needs a restart, if the old one was trusted or the new chain is shorter. So does a renewal whose file holds a certificate that Go cannot parse.
The tester of the changes found that a root which is added to the machine later needs one too, since Go reads the roots once in a process. The log and the manual now say so. The new pair is taken anyway when the old one expires.

**Test.** `TestARenewalNeedsItsWholeChain` in `internal/frontend/certs`.
