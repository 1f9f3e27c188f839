# Go's monitor thread, and other wake-ups

## Problem

Over HTTPS a node is idle between batches, hundreds of times a second. Go's monitor thread sleeps while all processors do, and the next ordinary system call wakes it.
It then naps for 20 µs, fifty times over, before it slows down. With Linux's timer slack of 50 µs, that is a context switch every 70 µs for most of the time.
In a virtual machine each costs several microseconds.

## Options

Three nodes with two processors each ran on a busy Xeon (2.8 GHz). One took 1,800 full handshakes a second, with 6,000 peers. Each cell is three runs, taken in turn, in µs for each announce.

| timer slack | TLS process | its node | the other two | context switches | verdict |
| --- | --- | --- | --- | --- | --- |
| 50 µs, as it was | 459, 457, 462 | 219, 222, 223 | 332, 314, 333 | 15.8, 16.2, 14.9 | |
| **250 µs** | 417, 430, 431 | 181, 182, 178 | 274, 287, 283 | 12.1, 11.4, 11.6 | Chosen: 12% less |
| 1 ms | 422, 389, 392 | 173, 160, 161 | 278, 248, 267 | 8.4, 9.6, 8.7 | No, though it is 18% less |

The monitor takes a processor from a thread in `fdatasync` after two naps, and the scheduler naps before it steals a goroutine. At 1 ms, a node on one processor could spend most of its time behind
the disk. That is an argument, since the machine was too busy to show tails. A first round beside a full test run showed no gain at all: threads that wait for a core do not nap often.

Slack is inherited, and setting another thread's needs `CAP_SYS_NICE`. The monitor starts before any of our code, and `syscall.AllThreadsSyscall` refuses a program with cgo.
`TimerSlackNSec` would serve only systemd. So `lanternhold node` sets the slack and executes itself again, which [was rejected before](tls-process.md) as worth 10 µs. That trial ran near saturation, where the gain is smallest.

The TLS process now also avoids the calls that wake the monitor. It polls its handshakes and uses the relay with raw system calls, and gathers requests on a timer descriptor.
The goroutine that reads a small batch of replies sends them itself. These were not timed apart from the slack.

Together, at 1,300 a second on cores that other work oversubscribed, an announce took 1,076, 1,126 and 1,269 µs against 1,245, 1,171 and 1,258, with a quarter fewer context switches.
Two rounds at 1,800 a second, which those cores could not carry, were worse: 992 and 940 against 947 and 887.

## The TLS process's stacks and slack

A profile of the TLS process showed stacks being copied, although [we had thought](tls-libraries.md) that the coroutines kept theirs. Each collection shrank the idle ones.
One node took all handshakes, with 5,000 peers, on a heavily oversubscribed machine. Each cell is three runs of 4 s, taken in turn, in µs of the TLS process for each announce.

| | 1,500 a second | 800 a second | verdict |
| --- | --- | --- | --- |
| As it was | 486, 487, 477 | 581, 539, 539 | |
| **`gcshrinkstackoff=1`** | | 536, 480, 504 | Chosen. It took 5 to 11% less in all six pairs, with the slack or without. |
| A slack of 1 ms for that process alone | 484, 461, 471 | | No gain shown |
| Both | 460, 409, 422 | 572, 512, 556 | On `alternative/tls-process-slack` |

The profile gave copying only 3%, so the true gain may be nearer that. The tails were noise, from 0.1 to 3 s, and the worst at each rate had the slack.

## Not done

- **Removing the relay.** Apart from the wake-ups it is about 2% of the two processes, and [the reasons for a second process](tls-process.md) stand.
- **Fewer calls on the plain port.** Of its seven, only the look at a request's age and the look for late bytes could go. Together they are under 2% of a node, and each guards a promise.
  Accepting, sending and closing are 24%, nearly all of it TCP's own work.
