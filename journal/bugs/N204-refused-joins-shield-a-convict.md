# N204: joins that were refused shielded a convict

**Found by** the tester who checked a record of requests against the promises, on real processes.

**How it showed.** A machine in arrears kept sending an ended stay's join. Each got 409, and yet no verdict of a convict read `guilty`.

**Cause.** The fix of N44 put a join's time in doubt before it asked whether the join was admitted. A stay that arrears had cut off had the same fault, and its joins were even acknowledged.

**Fix.** Both are refused, and a refused join changes nothing.

**Test.** `TestTheJoinsOfAMachineInArrearsPutNothingInDoubt`.

**Cost.** None. A machine that reports fully and keeps repeating an unnamed join gets no arrears, and can still put off `guilty` on that torrent. The convict's credit stays stopped.
