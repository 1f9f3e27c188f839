# N782. Tests that measured the machine

**Found by** a search for tests that fail now and then. It stopped some or all threads of each test and its children at random, for up to 0.5 to 1.5 s at a time, or added time to every sync. In these cases the product was right.

| test | how it failed | what it does now |
| --- | --- | --- |
| `TestLaggingNodeCatchesUpBySnapshot` | It needs 700 commands in a row within 60 s. With 15 ms added to each sync it took 71 s in all, and with 50 ms it failed. | The two nodes that stay up have their disks in memory. The lagging one has a real disk, and the limits and workload are unchanged. With 50 ms it takes 9 s. |
| `TestANodeThatLostItsArchiveVotesAndFetchesItUnderLoad` | It needs 250 commands in a row within 60 s, and failed with 50 ms added to each sync. | Only the node that loses its archive has a real disk. Run alone with 50 ms it takes 58 s for both its stretches, so a much slower disk still fails it. |
| `TestASalvageTakesLostHistoryFromAnotherDisksLog` | Twice in two runs with 40 ms added to each sync. It counted a snapshot only while that was the only file, and on a slow disk the next is begun before the last is deleted. | It counts a snapshot when that is the oldest file. It passes with 1 to 100 ms. |
| `TestAnIdleTLSClientThatHangsUpIsNotLate` | Once in eleven runs. A port that was stalled just before the request cannot know that it had not come. | It shares one processor with the port, and gives it two turns before it sends. The bound is the same unless the process stalls in those turns. It passed 120 of 120 runs, and fails if the port does not look. |
| `TestDrainsWhenItsTimeIsUp` | Once in eleven runs. A session of 4 s gives a client 250 ms to deliver, and a stall used them up. | It runs four times as long at a quarter of the rate, so it still fails if a stall takes a second. `TestEvenAShortSessionGivesItsRemotesTimeToDeliver` checks the times of a session of 4 s in virtual time. That one fails without a drain, and the old test passed four of four runs without one. |
| `TestARequestThatWaitedThroughAPauseLooksAsOld` | By reading. Its pause began before its client dialled, and it slept 100 ms for the child to stop. | It waits for the stop, and times the pause from the client's hello, with one tick of the kernel's clock added. |

**Cost.** The witness's test takes 12 s longer, beside the others.
