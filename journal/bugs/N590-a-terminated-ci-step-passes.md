# N590: a CI step that was terminated passed

**Found by** the reviewer of [N326](N326-ci-forgets-a-steps-status.md).

**How it showed.** The script's two functions were run on ten kinds of step. One whose shell got SIGTERM was reported as passed. One that failed with no output ended the script before the later steps were reported.

**Cause.** The status was written by the trap on exit, where a signal leaves that of the last command. And `grep` fails if it prints nothing.

**Fix.** A step writes its status only when its command has returned, and one that leaves none has failed. An empty output is allowed.

**Test.** `TestCIReportsEveryStepThatDidNotSucceed` runs the script's own two functions, and fails with their old text.

**Cost.** None.
