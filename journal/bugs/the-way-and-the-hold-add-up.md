# The way to a node and the wait in it each got a whole grace

**Found by** the tester who checked the record of clients' requests, at an interval of 6 s. Release 79328b7 has it too.

**How it showed.** A deaf client's announce was overtaken, and reached a node just within the grace, after a copy of its start. The node held it through an election, and the counter took it for a new run: 7,000 bytes of 4,000.

**Cause.** The counter allows one grace from the overtaking announce. A node allows another from the arrival, and [up to 3 s](an-election-outlasts-the-grace.md) if the shard finds no overtaker since the arrival.

**Fix, for a wait of over a grace.** The shard knows that announce's age. It now refuses one without an event or tracker id that looked like a straggler on arriving and no longer does. The client's next announce makes up for it.
At an interval of 6 s the tester's script went from 6 wrong totals of 36 to one, whose wait was 0.97 s. At 30 s all waits are shorter than the grace, and 7 of 36 are wrong as before.

**For a shorter wait** the shard is told no age, since the command is made before the wait.

| option | verdict |
| --- | --- |
| Add up to 4 s to the counter's grace | Run. No total changed its class in 32,003 histories at the default interval. But that covers only an election, and a paused node may hold a request for a whole grace. At 30 s it nearly doubles the time in which a deaf client's short run is lost, so it was not kept. |
| End the first try after 0.4 s, and send the age with the next | Not run. It leaves 0.4 s, and sends every deaf client's announce through the slow path in each election. |
| Let a node hold a request for less | Not run. It refuses a `stopped` that counts today, and few clients repeat one. |
| Leave the log's gaps out of the grace | Not run. An idle shard's gaps are as long as an election, and a cut link makes none. |

At the default interval the two must add up to over 5 minutes.

**Cost.** A deaf client whose first periodic announce follows its resume by about a grace can get a 503 in an election, at intervals under about 15 s.

**Tests.** `TestAStragglerThatIsHeldThroughAnElectionCountsOnce` in `internal/core/torrent`. To a shard, what is left is `TestKnownBugARequestLaterThanTheGraceCountsTwice`.
