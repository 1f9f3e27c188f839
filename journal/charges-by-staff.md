# Every charge waits for staff

**Problem.** The pattern `denied` was charged unasked, because no innocent cause was known. Testers found two within an hour: a second machine, and a repeated announce.

| option | result |
| --- | --- |
| Go by the client that called the canaries | A sighting has no peer id, and a copy of that client's own announce still denies. |
| Require an announce of the only client, whose `tracker id` was issued after the last piece | Built. It ends both finds. A thief of the passkey, a neighbour who learns both canaries, and two lying machines can still stage it. |
| **That, and charge nothing without staff** | Built. A conviction allows for all three of those, and a charge had no such guard. |

**Cost.** In simulation about 30% of hidden bytes were charged unasked. Those seeders now stay held until staff act, as the other 70% did. Backtests have no tracker ids, so they show no `denied`.

**The fence** is one ticket in each record, and no `fsm.Fence`, so it moves with its swarm in a split. Every named torrent gets the ticket, or a repeat could reach a case that was not yet open at first.
