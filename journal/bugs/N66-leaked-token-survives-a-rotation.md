# N66: a leaked operator's token survived `end-rotation`

**Found by** the tester who worked by the manual.

**How it showed.** With one node not restarted, the command said "ok", and that node gave the old token a whole backup. An overlap that ran out did the same.

**Cause.** The rotation only added tokens. Each node went on honouring the one that it had read.

**Fix.** `end-rotation` is refused, naming the nodes, until all have presented the new token. When the overlap runs out, the old token ends on every node. A node with a withdrawn token also refuses console sessions, since their key comes from it. See [the decision](../ending-a-rotation.md).

**Test.** `TestARotationEndsOnlyOnceEveryNodeHasTheNewToken`, and the table `TestAWithdrawnSecretOpensNothingAgain`.

**Cost.** A rotation that is forgotten locks the operator out until the nodes restart with a new token. The status names them meanwhile. Calling one off now takes `--abandon`.
