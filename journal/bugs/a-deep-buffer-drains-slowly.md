# A deep buffer drains slowly, and two leads about overload

**Found by** following the lead that HTTPS recovers slowly from a full link.

**How it showed.** One node took 400 announces a second through a link with a buffer of 20,000 packets, which carried a tenth for 10 s. Each row is one run.

| port | packets a second, used and possible | nine tenths are acknowledged again after |
| --- | --- | --- |
| HTTP | 2,250 of 4,300 | 25 s |
| HTTPS | 3,225 of 7,000 | 5 s |

So the slow recovery is not peculiar to HTTPS. It goes with the buffer's length and the link's room. The manual said 10 to 15 s, and now names this case.

**Cause,** by the model. A SYN crosses the link before the port can drop it, and repeated ones take most of the room that would drain the buffer.

**Failed attempts,** all in the model. The test asks for 2,700 a second from 15 s after the link has widened.

| change to the throttle | served from 15 to 20 s | 2,700 again after | other tests that fail |
| --- | --- | --- | --- |
| None | about 2,200 | 23 s | |
| A closed port takes 20 connections a second, and not 100 | 2,418 | 21 s | 2 |
| It closes at a queue of 2.5 s, and not of 0.7 s | 2,186 | 23 s | 1 |
| The same, and it aims at a queue of 0.6 s | 2,221 | 22 s | 2 |
| Its estimate grows five times as fast | 2,149 | 24 s | 0 |

A rule that was told the true queue, took nothing until that was short, and then filled the link exactly, needed 22 s. It needed 18 s if it kept a queue of a second, at which real shards lose their leaders.
So the throttle is within about a second of what dropping SYNs can do there.

**Open.** `TestKnownBugADeepBufferDrainsSlowly` in `internal/frontend/throttle` shows it.

## Late answers on a longer route in a surge

A tester saw 269 and 832 announces answered after 10 s, when a route became 2.1 s longer. Four runs of that script on the present code had none, and the node kept no announce for over 5.2 s.
The client's own two round trips take 4.3 s there. The node [may take 9 s](waits-add-up.md) from a request's arrival, so such a client can wait over 10 s although the node keeps its bound. We take it to be that, and did not reproduce it.
