# N79: a node that was started through the loader exited

**Found by** the tester of outside services.

**How it showed.** Under `ld.so`, a dynamic build exited with 127.

**Cause.** The node runs `/proc/self/exe` again, which is then the loader. The TLS process was started likewise.

**Fix.** Package `reexec` repeats the loader's own arguments, from `/proc/self/cmdline`, for both.

**Test.** `TestANodeStartsThroughTheLoader`.

**Cost.** None.
