# A replaced operator's token worked again on an added node

**Found by** the tester of the operator's tools.

**How it showed.** After the token was changed on every node, `add-node` copied the kit's old one, and on that node it downloaded a backup. A replacement machine got the same old file.

**Cause.** Each node trusted its own file, and the cluster knew nothing of the token.

**Fix.** From level 3 a node presents a hash of its token to the directory, and honours it only once that admits it. A token is replaced for good when two nodes that shared it have changed from it.
A new data directory cannot bring a token in, which also keeps out one that was replaced before level 3. A running node keeps the token that was admitted, so the change can go node by node.

| option | verdict |
| --- | --- |
| Have `add-node` fetch the token | Leaves the old `node-N` folders. |
| Compare with the other nodes' | The first node of a change looks just like an added node with the old token. |
| The newest token replaces all others | One slip in one file would cost the cluster its token. |
| Keep it in the roster | The operator's requests would depend on a second group. |

**What is left.** A node without a quorum, whose copy of the directory does not know of the change, takes its file's token for the status, the metrics, the profiles and its own vouch. Those must work when nothing else does.

**Cost.** One command for each start of a node. A replaced token cannot be put back.

**Test.** `TestWhichOperatorsTokenANodeMayHonour` in `internal/core/directory`, and `TestAReplacedOperatorsTokenOpensNoNodeAgain` in `internal/endtoend`.
