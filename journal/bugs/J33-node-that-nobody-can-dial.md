# J33. A node that nobody could dial looked well

**Found by** the tester of faults from public reports, on real processes.

**How it showed.** A site grew from one node whose firewall had never let the peer port in. The status said that it was fully replicated. With a new disk that node was never rebuilt.

**Cause.** A link counted whichever end had made it, but a snapshot needs a connection to the node. Nothing checked the roster's addresses. An address could not be corrected either while a running node was listed there, as when two were swapped.

**Fix.** Each node dials every linked node at the roster's address, when the link or the address is new and then every 5 s, and must reach the same process. Until all have, the cluster is not fully replicated. After two failures the status names the node, with the command that corrects its address if its own configuration has another. An address is refused only if the node that is listed there answers there.

**Test.** `TestANodeThatNobodyCanDialIsNeverCalledFullyReplicated` and `TestNodesAtEachOthersAddressesAreNamedUntilThoseAreCorrected` in `internal/cluster`, and `TestAnAddressIsTakenFromANodeThatDoesNotAnswerThere` in `internal/api`.

**Cost.** One TLS handshake every 5 s with each other node. It begins at feature level 7.
