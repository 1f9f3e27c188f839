# Incarnations

## Problem

A restart marker lets a node vote at once. It is kept for a machine and a path, so it still matched an old disk after a copy had run elsewhere, and [acknowledged writes were lost](bugs/N02-stale-restart-marker.md).

## Options

| option | result |
| --- | --- |
| Delete the store's other markers at a start | The tester's sketch. It cannot reach another machine. |
| Let a marker expire | Rejected. A move and a return can be quick, and a long stop would need a vouch. |
| Remember only which run was heard last | Rejected on paper. Without an order, a node that missed a reboot would put the sound run in doubt. |
| Keep each asker's fence in the replicas' state | Rejected on paper. It is ordered and durable for free, but a full disk stores no fence, and a full disk is one way for the third node to miss the writes. |
| **Number each node's incarnations, and spread the numbers by gossip** | Chosen. |

## Why it is enough

The copy had no marker, so a majority without it answered its questions, and those frames carried its incarnation. Any majority that the old disk joins later has one of these nodes.
A node notes the number in its restart marker at once, which works on a full disk too, and on its disk before its next write to the log. It sends all that it knows in every frame until the peer's digest shows the same.

A number starts as the time, and nothing rests on the clock. A run that hears of a number at or above its own takes a higher one and begins its inquiry again. That is the same step for an old disk as for a new run with a slow clock, so neither has to know which it is.

## What failed

The first form put the sender's whole incarnation in every frame, about 12 bytes, and all known ones in every node heartbeat. `TestALeaderWithLittleRoomRecoversWithinSeconds` then acknowledged 2,775 of 3,000 announces, where it needs 2,850. A frame now names its incarnation by the spell, and the table is sent only while digests differ.
