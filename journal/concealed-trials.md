# Keeping a trial's length from the member's machine

## Problem

A tester ran `ss -ti` as an unprivileged user beside a stock libtorrent, and read the secret length of 28 of 28 trials from the socket's
byte counts. Downloading three times as much each time then got that member convicted. uTP has no kernel socket for each connection,
so the witness now dials by uTP first, and its report says whether it did (`concealed`). A report that is silent counts as exposed, which keeps older
and home-made witness programs accepted and harmless.

The same attack for 400 s, on six machines and with the site's word on the address: the neighbour read no length, and the member stayed good. With uTP
turned off in the client it read 61, and the member was referred to staff and not convicted.

## How much of the answer to take by uTP

The first version reused the one-time port's window of 2,304 bytes. I expected that to cost little. But uTP has no kernel buffer, so a client counts
only what it could send: libtorrent 1,983 bytes and Transmission 2,764, for each of the three longest requests. A cheat then wins seven bets of ten at best.

| option | simulated ring of 80: convicted, median time | result |
| --- | --- | --- |
| TCP, as released | 58, 7.1 h | It convicts the honest. |
| Small window | 49, 16.0 h | Cut requests pass, or give a false multiple. |
| Small window, and the judge learns nothing from a cut request (commit cb4c7c9a) | 57, 14.6 h | With a fifth of the reports lost the bets hardly rise. `TestProxiesAreConvictedAtTheBarOfALargeSite` convicted 14 of 23, and failed. |
| A cut request neither wins nor loses | not run | The expected factor under the null is 1.225, so the bound is void. |
| Ten sizes under 2 kB | not run | The bands get so narrow that Transmission's 13 bytes of framing lose the smallest. |
| Full window | as TCP | A burst of 2, 3, 6 or 12 packets shows in `/proc/net/snmp`. Packet counts alone would name half of the sizes. |
| **Lockstep** | as TCP, for clients with uTP | Chosen. |

Those runs are `evaluate --audits --witness-hosts 12 --bar-members 400000 --seed 391000 --seeds 2 --members 400 ring`, with a judge that still convicted on TCP.

In the lockstep the witness sends one packet at each step, and each brings one packet back. These are the packets that real clients sent during the five seconds, from the shortest request to the longest.

| step | libtorrent | Transmission |
| --- | --- | --- |
| A keep-alive every 100 ms | 51 to 55 | 23 to 31: it delays acknowledgements, and so merges them |
| A keep-alive every 200 ms | 26 to 30 | 24 to 36: it sends data and acknowledgement apart |
| Every 200 ms, a bare acknowledgement while data is due, and otherwise a keep-alive | 26 to 29, and up to 31 on a busy machine | 25 for every size |

Both count every request to the byte. libtorrent still sends one to three more packets from 512 bytes up, which splits the sizes into two groups.

**What the choice costs.** The whole request now crosses the member's line, at one packet in 200 ms, where about 2 kB did before. The byte counters of a quiet machine show
ten sizes, where the small window showed seven, and either is enough to convict. An enemy who times packets on the line has more to go on than with the small window. I did not measure that.
On a round trip of over 200 ms the longest request should no longer fit in the five seconds (derived, not measured).

## Looking for a TCP trial that shows nothing

A TCP socket would have to show the same count at every moment, so the block needs padding that the client writes with it and does not count as upload.
This is what four stock clients wrote, in bytes, in answer to 200 of each message on a private torrent.

| message | libtorrent | Transmission | rTorrent | aria2 |
| --- | --- | --- | --- | --- |
| A request for no such piece, or of no length | 3,400 | 3,400 | hangs up | hangs up |
| A request and its cancel | 19,780, with one block served | 0 | 0 | 3,400 |
| A request for metadata | 0 | 6,200 | 444: one answer | 88,800 |
| Not interested, and interested again | 2,000 | 0 | 10 | 5 |
| Another extension handshake | 0 | 0 | 0 | 0 |

I then padded requests of 64, 1,024 and 8,192 bytes with bad requests, before and after, and polled `ss` as `nobody`.

- libtorrent showed 17,280 bytes for every size, because its socket was full. But it has uTP. I did not check that it then counts the whole block, and a faster reader may see the separate writes.
- Transmission wrote the block alone, and no padding within three seconds. The socket showed 77, 1,037 and 8,205.
- rTorrent takes no padding, and showed the same three figures. It is the client that matters, being four fifths of those without uTP in our model.
- aria2 hung up. Metadata might pad it, but only in steps of a known size, whose remainder names the length. I did not try that.

Keeping the block unsent hides nothing, since `ss` shows the send queue too. Ten trials at once on ten torrents, with each size used once, would leave a reader ten sockets and no
way to match them. But rTorrent's bitfield gives each socket's torrent away, and the draws would no longer be independent. **No TCP trial was built**, and cheats without uTP are only referred.

## Testing the packet count

Real clients' counts vary with load, so their test compares means. `TestEachStepBringsExactlyOnePacketWhateverTheLength` checks the witness's side without timers, and allows no spread at all.

## An announce within the lockstep

A block takes 2.4 s, and Transmission unchokes and announces on like timers. So at an interval of 10 s its announce often cut a request: it claimed 8,292 of 16,397 bytes, and the rest with its next announce.
The next trial took the first of those announces for its opening, and an honest client then claimed 9,142 bytes for 1,024, which is a usable excess.
A trial now opens only at an announce that came after the last one's report, if that one was dialled by uTP. Of 329 trials of six Transmissions, five were then cut, and none had an excess.
