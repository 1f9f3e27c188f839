# Tracing a flood

## The problem

Staff could ban an address, but nothing told them which. A node's metrics showed that requests had risen, and [a member's latest announces](latest-announces.md) help only once the member is known. Counting must not slow an announce, least of all in a flood.

## Options

| option | result |
| --- | --- |
| A map from each address to its count | A flood from many addresses decides its size, and every request takes a lock. Not built. |
| A count-min sketch | It has a fixed size, but every request writes to shared memory, and it cannot list its keys. Not built. |
| **A sample of about 512 requests a second, in a Misra-Gries summary for each minute** | Chosen. A request that is not drawn writes nothing. Refusals have a sample of their own, so a flood that is answered does not hide them. |

A request costs 23 ns and no allocation, on shared cores. A quiet site's counts are exact, and a busy one's are estimates. With 400,000 members on three nodes the API answered in 10 ms, the console in 7 ms and the command in 53 ms.

An IPv6 address counts as its /64, since one subscriber has that many. Nothing is stored: a node forgets its counts after an hour or a restart.

## Refusals

A refused announce had no address in the member's list, so a search by address missed exactly the clients that staff had just banned. The entries of refusals now keep theirs.

## A ban without a case

A member that floods is seldom suspect, and a ban needed a case. It now takes `--without-case`. The member counts as suspect while the ban lasts, but no webhook announces a new case for it.

Stopping the new request at each of its steps found two older gaps. A ban that was sent again did not take the member's peers off the lists, and a decision could overtake a ban that the directory had not copied yet. Both are mended.

## Names of torrents

A torrent that the site registered without a name shows the name in its file. Keeping both names would cost each node about 100 MB on the largest site, so the file's is only the fallback.
