# N326: CI failed a step whose tests had passed

**Found by** the developer who ran CI.

**How it showed.** One of two runs said "pid 7703 is not a child of this shell", and failed the zones' step under its own `ok`.

**Cause.** Since the real-time steps take turns, one can end minutes before the script waits for it. The shell had dropped its status by then, most likely because its process id was used again.

**Fix.** Each step writes its status to a file. A step that leaves none has failed.

**Test.** None in the tree. The two functions were run by hand on steps that pass, fail midway and are killed.

**Cost.** None.
