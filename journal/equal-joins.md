# Telling a retried join from another stay's

## The problem

A join without `stay` that equals an earlier one is a retry, or a second stay under a reused peer id. The release took each for a retry, and its manual asks for a new peer id. Level 4 first took each that came after the final report for a second stay. Three faults followed.

| fault | cause |
| --- | --- |
| The black box got `insufficient_evidence` with complete reports | The witness's first join waited in a paused node's socket. The witness gave it up, joined elsewhere and ended that stay. The node woke and logged the copy. Witness events were the only writes that did not look for their client. |
| The checker of promises found a silent stay that was not waited for | Its record shows a repeated join at 84.06 s, which opened a stay, and the real one at 85.91 s, which passed for a retry of that. The deadline ran from the first, so the last 1.85 s were not owed. |
| A second join that overtook the first stay's final report was not waited for | Any join passed for a retry while its stay was open. |

Both earlier guesses were wrong. The first fault was not the retry of the second join during the outage, and the second was not the overtaking join.
The failed run's record was not kept. Its times fit this cause: the second join was sent 190 ms after the node woke. Of five candidate histories on real processes, only this one gave the verdict, and with the fix none did.

## The rule

- An equal join renews the wait for its session.
- It counts only if its sender still waits after the shard has seen it. The shard answers with its time, the node looks at the socket, and a second command carries that time. Other joins take one command.
- It is another stay's if it came after the first had ended, which the final report shows afterwards.
- It is a retry if it comes in one request with a report of its session, or just ahead of a final report that is overdue by a grace. It is one too if it may have come before the end, and the witness's next join has a new peer id.
- A stay whose reports begin at a later equal join leaves the time before owed.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Every equal join is a retry, as in the release | A silent second stay is never waited for. |
| Refuse the join with 409 | A retry was documented as harmless. |
| Look for the client before the write, like other writes | It misses a pause after the look, and a command that commits after its 503. It also refuses every event of a client that shuts its sending side. |
| Mark every stay whose join came twice | Each lost answer would cost a verdict. |
| **Date the join by a look that follows its first command** | A sender that has ended its stay had closed the old connection before. |

## Checks

A second property test draws lost answers, copies in paused nodes, delayed second commands, lost, late and repeated reports, names, reused ids and wrong clocks. Its oracle is the true stays. It found six faults in my first version.

- A renewed wait drew other stays' first reports to that session.
- A complete session without a join swallowed a much later join.
- A silent stay between two others was forgotten, in two ways.
- A late report from before a stay's end completed the next stay.
- A report that went to the wrong session made a retry look late.

With those mended, about 19,000 histories gave one more failure, which is a twin. An existing scenario then showed the backlog, which the generator does not draw, since its witness never ends a stay before the join's answer.

## A tester's review

A third property test plays only what the black box does, with its checks and no excuses. Any copy of any event can be logged at any later time, a node can stop before or after it looks for the sender,
stamps can be stale, and an outage or the switch from level 3 can fall anywhere. It found two faults, each of which marked a verdict whose reports were complete.

| fault | how often | remedy |
| --- | --- | --- |
| A retry's second command was logged after the next stay's join, which was to have withdrawn it | 1 of 30,000 histories | The two give the same result in either order. |
| A join that a node proposed at level 3 was logged at level 4, and passed for one whose sender waited | 38 of about 11,000 with a switch | The old command keeps the old meaning: an equal join is a retry. |

On real processes, the black box was given twelve times as many trials, and 27 faults in two minutes, among them pauses that outlast the client's patience. None of its 1,702 verdicts with complete reports and 3,131 without was wrong.
Neither fault was reproduced there, since each needs a pause at one instant.

The second test's excuses were wider than their twins. A stay that passed for a retry was excused even after its own reports had come, and a wrong clock excused a join that came later than the whole earlier stay was long.
With both narrowed, one history of about 4,700 showed a real fault. A later stay's report had taken the first stay's join, so the first owed reports only from its own first report, and a claim was sealed as complete.
It now owes from that join, and 10,000 histories passed.

In 600 histories, 31% of stays were excused for being marked, and 9% for not being waited for. Yet taking out any one excuse failed at most ten histories, and three failed none. They are still wider than they need be.

## What is left

These histories send the same events, so the oracle excuses them.

| history | twin | answer |
| --- | --- | --- |
| A join is repeated alone after its stay's end, outside a backlog, and its sender waits | A silent second stay | Marked |
| A join is retried just before the end, and the clock is wrong | The same | Marked, until a new peer id follows |
| A reused id overtakes a final report, with a wrong clock, a slow join or an overdue report | A retry | Not waited for |
| A reused id follows a silent stay within a grace, or with a wrong clock | A retry | Not waited for |

The last two break the manual's rule of a name or a new peer id. Marking them would mark witnesses that keep it. So those two answers are not safe in both histories, and the first two are.
A proxy that hides the sender's hang-up turns a late copy into the first row.

## Narrowing the two unsafe rows

The last row was wider than its twin.

| history | before | now | what it costs a witness that keeps the rules |
| --- | --- | --- | --- |
| A reused id follows a silent stay | Not waited for within a grace, which is 5 minutes by default | Waited for unless it begins within 2 s, or the clock is wrong | It is marked if its join's answer was lost, its period begins over 2 s after the first copy was logged, and it has used no other peer id there. |

The second property test's excuse was narrowed alike.

I also tried taking a join ahead of an overdue final report for a backlog only if no report had come before it. The property tests passed, but the scenario `witness_reports` repeats its join in just that place, so that is a twin too, and I took the change back.

What remains sends exactly the events of a retried or duplicated join, which the interface promises to be harmless. `TestAReusedPeerIDWithAWrongClockSendsWhatARetryDoes` shows it.
Marking it would fail the first property test and the scenarios of retries in an outage, which both draw wrong clocks. Remembering that a witness has reused an id would protect only its third stay in a swarm, so I did not build that.

Beyond its 300 seeds, the first property test fails at seed 466, with and without this change. A duplicate of a join comes 87 s after its stay's end, and 76 s before the late final report. That is the first row under "What is left", for which its oracle has no excuse.
