# K67: an overloaded HTTPS port resets in place of a 503

**Found by** the black-box check, and shown by the tester of the core: one core that was offered 6,000 handshakes a second broke 51,729 connections, and sent no 503.

**Cause.** A connection that has waited 3 s for its handshake is closed with its ClientHello unread.

**What real clients do.** Each client downloaded twice from a stand-in for the port. That refused its first announce, a later one and its `stopped`, for 2 s each: once by the same reset, and once by the port's 503. The interval was 30 s.

| seconds until the next attempt, after a reset and after a 503 | `started` | a later announce | `stopped` |
| --- | --- | --- | --- |
| libtorrent 2.0.8 | 16 and 16 | 17 and 17 | none in 130 s, after either |
| Transmission 3.00 | 20 and 20 | 20 and 20 | 20 and 20 |
| rTorrent 0.9.8 | 4 and 4 | 5 and 5 | none, after either |
| aria2 1.36.0 | 121 and 121 | 31 and 31 | none, after either |

No client gave up. The next announce carried the same total after either refusal, to the byte. Transmission moved no bytes in this set-up, so for it only the times are shown.
Three clients lose what they moved since their last announce when their `stopped` is refused, 0.7 to 0.8 MB here, and a 503 loses the same.

**Why there is no fix.** A 503 can be sent only after the handshake, which is most of an announce's cost and the very thing that is lacking. Each one sent would take the place of an acknowledgement,
and no stock client would do anything else for it. A `stopped` cannot be told from the rest before the handshake either. So answering would refuse more `stopped` than resetting does.

**A later attempt (R74).** The port was made to stop accepting while its queue is full, so that the kernel holds a burst. With a queue of 20 and handshakes of 30 ms on two cores, the unanswered fell from 79 of 100 to none, and from 377 of 400 to 32.
It was not kept. The real queue has 16,384 places, so what resets there is nearly always the wait of 3 s, which this leaves. It also puts a flood's connections before the others in the kernel's queue.

**It was [fixed later](R74-overloaded-https-port-resets.md),** by waiting in place of either answer.
