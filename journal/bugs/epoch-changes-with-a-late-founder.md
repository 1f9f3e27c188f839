# A restored cluster changed its epoch when its first founder started late

**Found by** the tester of the record under faults. The fix for F68 caused it.

**How it showed.** Nodes 2 and 3 of a restore were vouched into service. When node 1 started, the feed said `restored` again, though nothing was.

**Cause.** The epoch was the draw of the lowest founder that a node had met so far, and that set grows.

**Fix.** Each node proposes that draw to the roster, where the first proposal wins. The node keeps the answer with its draws, so it survives a restart and reaches every peer in the greeting, before any message.

| option | verdict |
| --- | --- |
| Keep the draw that a node first showed to a client | Two nodes can keep different ones for good. |
| Choose when two founders first meet | Three that greet each other at once can choose differently. |
| Agree in the roster | Chosen. |

A first version marked the command with `Since`, which stopped the roster: it has no policy, and the stores' level guards its commands.

**What is left.** Until the roster has answered, a node goes by the lowest founder that it knows. That lasts until about 50 ms after the roster first has a leader. If a lower founder arrives just then, a reader of that moment may see `restored` once more.

**Cost.** One roster command for each node of a restored cluster, and a third version of the roster's snapshot there.

**Test.** `TestAFounderThatStartsLateKeepsTheEpoch` in `internal/cluster`.
