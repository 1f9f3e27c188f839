# Requests that show an owner is active

## Problem

A thief's trials convict at once only if the passkey was used from one endpoint for 90 days. Only announces that reached a torrent shard counted. So an
owner whose client only scraped, or announced hashes that were never registered, looked absent and was convicted. The same held for an owner whose
requests were malformed, or were all refused because the thief used up the member's rate limit.

## Options

| option | verdict |
| --- | --- |
| Send each such request to a shard | No. A flood of refusals would become a flood of log entries. |
| Send a node's sightings in the background, once a second | No. A crash loses an answered request, and that may be the owner's only one. |
| Write to the member's shard | No. The front end would have to know the ledger, and a scrape would need one more shard. |
| **One command to the torrent shard of the request's hash, before the answer, unless this node has made it needless today** | Chosen |

The member's shard keeps only the latest endpoint and when another was last seen, and it allows a day's lag. So after two different endpoints a node
has nothing to add until tomorrow. That bounds it at three writes a day for each member, from any number of addresses and ports.

An endpoint was one digest of address and port. It is now two, so that a scrape's address agrees with any port there. Packing both into the old 64 bits
would have left 47 for the address, few enough for a thief with an IPv6 prefix to search for the owner's digest.

## What it costs

A member's first scrape of the day on a node waits for a commit, and gets "try again" if there is none. Malformed and rate-limited requests are
answered at once and recorded in the background. Requests that are shed under overload are not recorded, since their clients are told to come back.
