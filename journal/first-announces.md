# Counting a relaunch's first announce

This supersedes "Paying a relaunch's first bytes" in [counting by proof](counting-by-proof.md).

## Problem

A first announce was only a base. A client that restarts during an outage trades with the peers that it remembers, so its first
announce to arrive has bytes. In generated histories with a tenth of all requests lost, that was most of what measured clients lost,
and it kept them above the target of 2%. The rule had been built once, and taken out only because of the wording of the first promise.

## Decision

The first announce counts in full if it has no tracker id, is a measured client's, and comes from an endpoint at which the member has a
measured record that echoed and whose counters it does not continue. No restore or move may lie between the two. The promise now says so.

| measured clients | upload lost before | after | too high |
| --- | --- | --- | --- |
| 2,000 histories of up to 60 announces, with losses | 2.18% | 1.72% | 0 |
| 10,000 of up to 40, with losses | 2.83% | 2.20% | 0 |
| the same with delays only | 0.95% | 0.74% | 0 |
| 10,000 of the realistic mix | 0.15% | 0.13% | 0 |

The last three rows are from `-history-seed 900000000`, and have this change alone. Beside a scanner none of 10,000 was too high.

## Options

| option | verdict |
| --- | --- |
| Count every measured client's first announce | It is the upper bound, 0.65% for 2.7% in an earlier prototype. But it pays an old tracker's peers and a cross-seeder's past again. |
| Go by the torrent's age | A cross-seeder brings another site's counters to a new torrent. |
| Always wait for an echo or a ticket | Not built. A first announce that is a `stopped` has no echo. The windows would also get the fall of `left` in one claim and its download in the next. |
| **Count at once, but wait for an echo within a horizon of a move** | Chosen. Only then can a copy be of a request that another tracker has paid. |
| Count the rise of counters that continue the last launch's | Not built. A late request of the old peer id would count it again. |

## What is still lost

A launch that passes the last one's counters in its first announce looks like a script that keeps its totals. So that counts nothing, as
does one whose last launch never echoed. A record also loses its endpoint when it retires, about four intervals after its last announce,
so a client that was off for the night is not helped. Keeping a hash of the endpoint as a second key in the cold log would cover that, at
twice the entries for each launch. It was not tried.

Two clients behind one NAT can name one port. Within two intervals of a move, only a `started` therefore counts as a relaunch.
