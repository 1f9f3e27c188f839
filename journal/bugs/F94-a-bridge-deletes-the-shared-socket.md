# F94: stopping the older of two bridges deletes their socket

**Found by.** The tester of the bridges.

**How it showed.** The newer bridge ran on, and every call got "No such file or directory".

**Cause.** A listener unlinks its path when it closes. Had the newer one stopped, the older would have been as unreachable.

**Fix.** No bridge unlinks the path, and an idle one takes it back within half a second if nobody answers there.

**Test.** `TestASharedSocketIsServedWhicheverBridgeStops`.
