# A front-end node passed on a cut-off node's refusals

**Found by** the tester who checked clients' records against the promises.

**How it showed.** At each cut of one node from the others, up to 68 announces through a front-end node got 503, although the other nodes were serving.

**Cause.** A front-end node sent a request to another node only if its link was lost. A node that is cut off keeps that link, and takes up to 2 s to notice. What it has been given by then it refuses, within 4 s.

**Fix.** Every batch of replies already says whether its node is ready. A 503 from one that is not now goes to one that is, if the request is under 5 s old. That limit was 3 s, which such a refusal can miss.
A busy node's 503 is still passed on, since sending it elsewhere would spread an overload.

Moving the requests as soon as their node turns unready would save up to 2 s. But both nodes would then hold each one, and a late copy is what counting handles worst.

**Cost.** Such an announce is answered after up to 9 s, where it was refused within 4.

**Test.** `TestOnlyACutOffNodesRefusalGoesToAnotherNode` in `internal/frontend/uplink`.
