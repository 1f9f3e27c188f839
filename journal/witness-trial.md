# The witness's side of a closed audit

## Problem

The closed audit had been tried with real clients in parts, but never as designed: dial first, a one-time port only after a failed
dial, the smallest receive buffer, one request, and a reset after five seconds. We ran libtorrent 2.0.8, Transmission 3.00, aria2 1.36.0
and rTorrent 0.9.8 against the witness and a stand-in tracker, with one trial of each of the ten sizes, connectable and not, and with
the default minute for the call. The table has what each client then announced for a request of t bytes.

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

After a short request and our reset, Transmission dials the port again within seconds. The rule of exactly one connection then loses
the bet. With the cut counts, an unconnectable Transmission behind a proxy wins too few bets ever to be convicted. It stays suspect.

We left that as it is, since both ways around it weaken the rule. Closing the port after the request would hide the member's own call
when a neighbour came first. Excusing a second call with the same peer id fails because a neighbour can copy the id.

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
