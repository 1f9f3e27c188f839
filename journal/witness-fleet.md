# Running fifty witness machines

Each problem below was found by running the fleet as a sysop would. Options that we did not build were judged by reasoning, and have no numbers.

## Two processes on one token

Both ran every task, and the cluster counted 91 MB of the 132 that they reported. The directory now gives one process a lease.

| who may take it | for | against |
| --- | --- | --- |
| The newest process | A restart is instant. | Two live ones take turns for ever. |
| Anyone, once the holder is silent | Stable. | Each restart idles for three minutes. |
| Whoever has the spool's id | Both of those. | A cloned virtual machine has the same id. |
| **The same as the second, or a process that names the holder as the last to open its spool** | A restart is instant, and a clone wins once and stays. | One more field. |

A new holder gets no task that is older than its lease, because a closed audit must never be asked twice. A restart with the same spool
keeps its sessions' tasks, since each one left undone is a missing report. For the same reason a stopping process withdraws its offer. In one run before it did,
a machine that was stopped in good order lost three sessions, and in one run after, none.

The spool is named after the token, so rotating the token would have stranded unsent reports. A rotated token ends in the name of the first one's spool.

## A node's wrong clock

Witnesses took the time from whichever node answered. They now take only the stamp of their own heartbeat in the log. Logging every poll
would have been simplest, at 33 entries a second for 500 machines. A node instead logs a heartbeat when its clock says that one is due or that the last lies in the
future, so a wrong clock only logs more of them. Before a node refuses a report for its time, it asks the shard.

## A crash

Reports went out every five minutes, so a crash lost up to that much, and the senders' bytes stayed held. Writing requests ahead would lose nothing, but
would report bytes that never came. Closing the session after the restart would call a low count complete. We write a draft of the next report
four times a second, deliver it after the restart, and leave the session open.

## Slow seeders

Begun pieces had five seconds to finish, so a slow seeder of large pieces never completed one. They now get two more intervals, unless they stall.
We considered carrying a piece's hash state into the next session, but with fifty machines the same one seldom returns. A libtorrent seeder that needed two intervals
for each piece was credited 14,924,544 bytes of 14,924,544, through three crashes of one machine, a twin of another and a rotation of the third.

## PeerBanHelper

Its default profile bans an address whose progress lags 10% behind what it has taken, or falls by 7%, or that takes 1.5 copies. It skips torrents under 50 MB.

| option | against |
| --- | --- |
| Take under 10% of a torrent from each member | A watch, or a third audit with large pieces, passes that. |
| Announce the pieces that verified | The next connection starts at zero, which is a fall. |
| Keep the real bitfield | The member learns which pieces will never be asked for again, and can delete them. |
| **Keep a byte count for each endpoint, and show that many random pieces** | It shows pieces that it will not serve. It serves none anyway. |

The count is kept by address and port. By address alone, members of one seedbox would share one copy's worth of audits. We tested against
the rule as its configuration states it, and did not run the tool.

## Ports

Ports 7100 to 7115 picked out all fifty machines. A new port for each task would stand out too, as one address with hundreds of ports. Each witness keeps one
random port, so a machine looks like a shared seedbox. The price is a wide range in the firewall, which closed audits need anyway.

## The probe

A probe pays the machine's budget beforehand, since paced requests would measure the budget. On lines shaped to 1, 20 and 300 Mbit/s the four clients gave 93 to 106%
of the line. Our first version drained for 10 s, and at 1 Mbit/s left up to 270 kB unread that the member had counted. With 30 s the gap was under 31 kB.
