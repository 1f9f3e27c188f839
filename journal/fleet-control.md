# Pausing, draining and capping witness machines

## The problem

A machine's caps were flags of its process, and the only way to take it out of work was to stop it. A task that was
assigned just before then went missing, and a missing closed audit is a lost bet.

## Options

These were weighed by reading the code. Only the chosen ones were built, and nothing was timed.

| question | chosen | rejected |
| --- | --- | --- |
| Who enforces a pause? | The planner, through `WitnessHost.Live`. The process polls and reports as before, so an earlier release obeys too. | Telling the process to stop. That ends its tasks, and needs an upgrade. |
| Who enforces the monthly cap? | The planner, by the count in the heartbeat. It overshoots by the tasks that were assigned by then. | The process's meter, which cuts sessions short. It remains as the hard limit. |
| What does a new bandwidth cap slow? | Tasks that begin after it. For a while the old and the new rate add up. | Changing the one limiter, with which an open storage audit could run out of time. |
| When is a machine drained? | When every torrent shard answers that it has no open stay or trial, at least a lease after it last could be given one. | The process's own count. It is not told of a trial until the member's next announce opens it. |

The wait of one lease covers a round of the planner that read its plan before the drain. A planner that stalls for longer
in mid-round is [refused by the shard](bugs/R67-false-or-missing-signs.md).

The first version read open trials with the planner's survey. That walks every swarm, and the list of machines is read
by the console's alarms and by every scrape, so `ReadHostLoads` reads them alone.

`seems_blocked` uses the counts of tasks and connections that the directory already keeps by day. It compares each kind of task
apart, so that a machine with harder tasks is not named. Its threshold is derived, and was not tried on a real site.
It cannot see a few members that block a machine, or a blocklist that has all machines.
