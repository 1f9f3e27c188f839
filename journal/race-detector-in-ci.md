# Whole clusters under the race detector

CI refused a build because four tests of `internal/cluster` failed under the race detector, with no race reported. Those that failed here had timed out: a writer made no progress for 60 s, or a store did not close in 10 s.

The first guess was a busy host, and it was wrong. On a quiet machine `TestLaggingNodeCatchesUpBySnapshot` failed too. That test needs 700 commands in a row within 60 s, with a snapshot every 16 KiB. These are single runs on 32 cores.

| how the package ran | that test | the package |
| --- | --- | --- |
| One process, 32 tests at once, on the disk, beside the other packages | failed after 71 s | 113 s |
| A process for each test, 8 at once, on the disk, beside builds | 78 s | 137 s |
| That test alone, on the disk | 15 s | |
| That test alone, in memory | 11 s | |
| **A process for each test, 8 at once, in memory, on a machine that was over 90% busy** | **12 s** | **77 s** |

So about a hundred nodes were syncing to one file system, and the detector's own work added to that: the kernel's calls between processors led the profile. CI takes the last row. No test's limits or workload changed, and `go test ./...` still runs them all on the disk.

That row made one mistake. It also ran the two tests that do not call `t.Parallel` beside the others, and `TestALargeCommandDoesNotStopOtherShards` once saw a wait of 1.6 s against its limit of 1 s.
On a busy machine, 20 runs each gave 0.14 to 0.98 s before the shared beat and 0.16 to 1.07 s after it. So those two run by themselves. [The causes](bugs/R69-cluster-tests-that-failed-now-and-then.md) were found later.

`TestAWaitingGoroutineGetsTheProcessor` failed once beside them. A rest of 1 ms can pass while the kernel has the thread off its core, and the other goroutine then gets no turn. It now runs in `synctest`, and still fails if the job does not rest.
