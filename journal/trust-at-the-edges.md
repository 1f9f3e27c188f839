# A silent proxy, a cut-off node's scraper, and a lapsed rotation

## A client of a silent proxy chose its address

With HAProxy before three nodes and no `send-proxy-v2`, an honest member was refused at one node. A banned member then wrote the header itself and was believed at the next, since each node voted alone.

| option | result |
| --- | --- |
| Believe only a proxy that sends a shared secret | On paper. It ends the bug, but every site with a proxy must change it as it upgrades, and many TCP balancers cannot add one. As an option it protects nobody who has made this mistake. |
| Believe a proxy only once two members have come named | On paper. A site's first member is never served, and each of a CDN's thousands of addresses costs a 503. |
| Have the node call itself through the proxy | On paper. Only the forger says where the proxy listens. |
| Ask the other nodes about each new proxy | On paper. Sound sites would pay for it. |
| **Tell the other nodes before refusing a nameless member, and count a tie against the proxy** | Both forms of the HAProxy script pass. A sound site sends no note and takes no lock. |

Either half alone fails the script: without the notes the forger's node has heard nothing, and without the tie one honest member only equals the forger.

All reports together weigh as one member. Otherwise a node with a wrong `proxy_header` would stop the sound nodes of a quiet site. A sample now lasts for 10 minutes after its last silent passage, so that a member who can get the header stripped causes one 503 on each node in that time, and not one in every 32 announces. On a node that only one other member uses, it shuts that one out.

The very first client of such a proxy is still believed, and so is one with two accounts at a node that has refused nobody. `TestKnownBugTheFirstClientOfASilentBalancerChoosesItsAddress` stays.

## A removed scraper at a cut-off node

The node cannot learn of the removal, and the alerts must go on in an outage. It now shows a token that it cannot confirm only the metrics that the example alerts name. Gauges alone would be less, but the alert on refused announces needs a counter, and would end just when it matters. Totals, peers, cases and the runtime's figures are left out.

## The old token of a lapsed rotation

We had kept it, lest an operator who lost the new token be locked out. That guess was wrong: whoever has the machines can restart the nodes with any token. It now ends at the switch to level 6, and not at the first upgraded node, since the operator needs it for the upgrade. Until then the status says so, and abandoning the rotation keeps it.
