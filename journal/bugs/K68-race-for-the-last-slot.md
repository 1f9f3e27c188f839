# K68: two nodes each give a member's last download slot

**Found by.** The developers, who had stated it as a limit.

**How it showed.** Two starts that reached different nodes together were both admitted, and kept their slots.

**Cause.** Each counted before either was listed, and only starts on one node took turns.

**Fix.** From level 3 a start reserves a place in its member's queue, in one torrent shard, before it counts. It goes ahead if the listed torrents and the reservations before it leave a slot, and otherwise waits for those. See [the decision](../announce-terms.md#slots).

**Cost.** Two more commands and one more round of queries for each download that a member with a limit starts. A node that dies with a reservation holds up that member's last slot for 10 s.

**Test.** `TestTwoNodesDoNotBothGiveTheLastSlot` and `TestReservationsQueueInOrderAndExpire`.
