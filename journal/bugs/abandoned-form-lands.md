# A form that was given up at a paused node undid later decisions

**Found by** the third tester of the operator's tools.

**How it showed.** An admin's two forms got no answer from a paused node. She then chose `hold` and paused convictions on another node. When the first resumed, the cluster had `observe`, and convictions resumed.

**Cause.** Only the API's handler asked whether a write's client had left. The console runs the same operations by another way.

**Fix.** The console asks too, before each write.

**Test.** `TestAFormIsDroppedOnceItsBrowserHasLeft` in `internal/console`.
