# The witness's side of a closed audit

## Problem

The closed audit had been tried with real clients in parts, but never as designed: dial first, a one-time port only after a failed
dial, the smallest receive buffer, one request, and a reset after five seconds. We ran libtorrent 2.0.8, Transmission 3.00, aria2 1.36.0
and rTorrent 0.9.8 against the witness and a stand-in tracker, with one trial of each of the ten sizes, connectable and not, and with
the default minute for the call. The table has what each client then announced for a request of t bytes, before the changes for Transmission below.

| client | dialled (TCP) | called the one-time port | connections there |
| --- | --- | --- | --- |
| aria2, rTorrent | t | t | 1 |
| libtorrent | t | t up to 2,048, and 2,033 above | 1 |
| Transmission | t + 13 | t + 13 up to 1,024, and 1,382 above | 2 or 3 in 8 of 9 trials with t up to 512, and otherwise 1 |

No client counted more than the request and 13 bytes, so no honest member shows an excess.

## What the small buffer costs

Over TCP a client counts what it hands to its kernel, so our buffer hides the length from the line and not from the count. uTP has no
kernel in between, and libtorrent and Transmission call by uTP. They count only what our window lets out. Behind a proxy, libtorrent then
wins a bet on seven sizes of ten.

The uTP library has a fixed window of 1 MiB and no reset. We rewrite the window and the closing packet on their way out, which took
80 lines. A fork of the library was the alternative.

| option | why not |
| --- | --- |
| A full window over uTP | The whole request would cross the member's line, and an enemy who times packets named 69 to 100% of the sizes that way. |
| No uTP at the port | Transmission 3 then never gets through ([witness-peer.md](witness-peer.md)). |
| Open the window just before the reset | The length still leaks before the announce that ends the trial. |

## Transmission calls again

An unconnectable Transmission behind a proxy at first only stayed suspect. Its source (3.00, and the libutp that it bundles) shows three causes.

- `getReconnectIntervalSecs` redials at once a peer that was sent piece data, so the rule of exactly one connection lost most bets on short requests. But `isPeerCandidate` never dials a seed. A caller whose peer id is
  Transmission's now gets `have all` a second before the reset, whatever the length. The rule itself is unchanged. Other clients are not told, so that they will still call that address later.
- libutp sends nothing into a window smaller than its packet, however little it has. So it stopped at 1,382 bytes with 922 of our buffer free. A window of over half a packet is now rounded up, and it counts 2,061 for 2,048 and 2,764 above.
  Rounding up every window also let libtorrent send 3,254 bytes, which shows more of the length on its line.
- It keeps one port for each address and torrent, so each host can try it once in each swarm. That remains.

None of its next 163 trials was spoiled, and it wins on seven sizes of ten, as libtorrent does. With 64 torrents and twelve hosts it was convicted, under a second passkey, after 3 min 35 s.

| option | why not |
| --- | --- |
| Close the port after the request | It would hide the member's own call when a neighbour came first. |
| Excuse a second call with the same peer id | A neighbour can copy the id. |
| Break its encrypted handshake halfway, so that it falls back to TCP and counts all ten sizes | By its source, that fallback sends its hello under the broken session's key. The first call would also have to go uncounted. |

## Wrong guess: a dial that fails means a firewall

Seven of ten simultaneous dials to a connectable Transmission failed. It hangs up on an address with which it is already shaking hands,
whatever the torrent, and each handshake takes it half a second. That sent the trials to the one-time port, and a winning bet that was not dialled
costs staff a new passkey. The machine now dials each endpoint once at a time. With a fixed timeout four of ten still failed, from waiting in
our own queue. The timeout now starts again whenever a dial ahead is answered, and ten of ten got through.

## What is reported after a fault

A trial that is reported to have sent no request is discarded, so the witness says that only when it is sure. After a crash it says nothing, and
the trial is lost. It also says nothing if it is stopped while a second call could still come, since it would otherwise vouch for a count of one.

Trials need no piece hashes. At four trials a day for each of 400,000 members, fetching the info dictionary would be 1.6 million
downloads a day through the API, so the list of tasks carries each torrent's size and piece length.
