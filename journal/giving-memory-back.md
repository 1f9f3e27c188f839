# When free heap goes back to the system

## Problem

At [the peak with a node dead](peak-with-a-node-dead.md), a node took 7,000 to 10,000 page faults a second, although its state hardly grew. Its resident memory fell from 5,500 MiB to 4,290 about every 100 s, and was back within 20 s.

The budget's keeper gave free heap back once 96 MiB more than the next garbage needed had lain unused for 20 s. A burst of windows leaves 200 to 400 MiB more. But `debug.FreeOSMemory` gives back all that is free, and not only the surplus. So the node gave back 1,450 MiB to gain about 200, in a collection of its own that the other nodes did not share, and then faulted 1,300 in again.

## Options

| | |
| --- | --- |
| Give back only the surplus | Go has no call for that. A lower memory limit would do it, but also moves the collector's goal, which [makes allocators mark](memory-budget.md). |
| Never on a busy node | The node counts as busy from 40% of its cores, and with three alive it uses 38%. It would also keep a restore's 3 GiB through a whole peak. |
| **Only if the surplus is at least what garbage will take again** | Chosen. A small node's threshold goes from 96 to 112 MiB. The largest site may keep up to a third of its live heap more than before, always within its budget. |

## Result

In six minutes at the same peak, no node's resident memory fell by more than 24 MiB in a second. The most that one held was 6,026 MiB, where it had been 5,585 without a backup. That build had other changes too, and this one was not timed by itself in alternating runs.
