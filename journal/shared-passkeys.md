# Shared passkeys and accounts

An operator seeded with one passkey from 20 addresses, and with three accounts from one address, and neither made a case. Honest seedboxes, VPNs and
dual-stack homes must be left alone. A peer may not grow, and addresses may be kept no longer than before.

## Where to look

| option | why not, or why |
| --- | --- |
| The ledger's word of endpoints | It has one hash for each member, mixed with the member's id so that nobody can see who shares an address. It cannot tell a /64 either. Not built. |
| A table in the front end | It sees short visits too, but costs every announce another miss of the cache, and each node about 25 MB for good. Not built. |
| A census of the live peers | Chosen. It adds nothing to an announce or a peer, and the search by address needs the same scan. It misses thieves who are never there at the same time. |

With 2 million peers in one shard, a search took 0.12 s in pages of 0.9 ms, and a census 1.2 s, most of it outside the shard. The census rests in proportion to
what it has read, so it averages 4,000 peers a second, or about 0.25% of one core, at any size.

Paging by info hash, as the peer changes do, walks all swarms for each page. The scan follows the sweep queue instead, which is first in, first out.

## The rules

No real site's addresses were at hand, so the limits are chosen, and the tests' labels are model-labelled.

- Counting addresses fails on a pool of NAT addresses, where one client has a new one for each torrent. Counting peer ids fails too, since libtorrent draws one for each torrent.
  So clients are told apart by port, by program, or by meeting in one swarm, and each must be on a network of its own. Eight make a case.
- A client that keeps crashing behind a VPN leaves listings that look like thieves. A peer therefore counts only if it has run for half an interval, or was heard in the last minute.
- Three accounts with one address, port and program are one client, unless the port is a default one, which VPN users without a forwarded port all have.
- Three accounts with separate clients at one address are the twin of a small shared seedbox. They make a case only if the address has at most four accounts, none of them is seen on
  another network, and the site knows none of them only at other addresses. A site that confirms no addresses will have some such cases to dismiss.
- A group must stand for an interval, since a seedbox's members do not all announce at once.

## The case

A referral makes its member suspect, and a new step of the history would have to replay. So a concern is a row beside the account, which the list of cases reads and the usual decisions close.
Hidden downloads can use the same rows.
