# A missing report touches every claim that spans it

## The problem

Promise 2 had two documented exceptions and one bug, all found by an independent check on 13 machines.

- A window looked back 1.1 intervals for holes. A claim can span days, and 305 `guilty` verdicts had an older hole in their span.
- A witness that was given up as silent counted for no window after that, although claims reached back into its gap: 612 verdicts.
- A report numbered one above the witness's last session was taken for the first of a new session. The shipped witness numbers every session
  from 1, so after a one-report session a lost first report went unseen: 1,178 verdicts.

Our own checks missed these because they took the documented exceptions as the specification, and their witnesses never rejoined.

The opposite danger was measured too. If a missing report excuses everything, one host that joins and never reports takes ring convictions from 185 of 200 to none.

## Options

**What a gap touches.** (a) Mark the whole window if any claim in it overlaps a gap. (b) Record the gaps in the inputs, and let the scorer mark each
finding. With (a) one member who returns after two days would mark everybody's verdict, and a cheat's accomplice could do that at will. We chose (b).
A gap inside the window itself still marks all its verdicts, as the promise is worded.

**Whether to wait for an old gap.** Its own deadline is long past, so sealing at once would be natural. But the promise says that a window is final
only with its reports or at its deadline, and a report can still come. Waiting costs one or two windows a delay of two windows, and leaves one
definition of "missing" for both the wait and the label. We wait. The claims are read only if some gap ends before the window, so a storm with no gap pays nothing.

**The ambiguous number.** A tolerance for the witness's clock ("begins within 250 ms of the join") would hide any lost report shorter than that, and a scenario
already pins that a first report is missed however short. Learning each witness's habit fails on exactly the second session. So the report must leave no time
for a predecessor. A witness that numbers on and stamps its first report after its join now gets `insufficient_evidence`, which is the safe error.

The first rule for "at the join" was any time within a grace before it, which is five minutes by default. That left two holes. The shipped witness starts work
before its join is logged, so a delayed join could come after the whole lost report. And a clock that was behind by less than the grace moved report 2 back to the join.
Three ways out were weighed. A field in the join that declares the numbering helps only witnesses that we write. Accepting only the exact millisecond has no hole, but
marks every rejoin of a live witness that numbers on, which the trace format allows, and would in time get its host refused. We took the exact millisecond for assigned sessions,
which are the only ones that back credit. For the others we use a bound that needs no clock of theirs: a report of length L that arrives now began no later than now − L.
If that is at most a second after the join, it is the first. What remains is an unassigned witness with a slow clock whose lost reports covered under a second
in all. Its events are the very same as those of a witness that numbers on and whose report was a second on the way.

**Bounding silence.** The first idea was to count the gaps that a host owes now. A host that fills each gap just after the deadline owes nothing by that count,
and marks every window. A leaky bucket lets a host shield a fixed share of windows for ever. So the book counts windows that were *sealed* without the host's
reports, and forgets only after 48 clean intervals. In `TestSilenceShieldsNobodyForLong`, three kinds of owing host each mark at most 24 of 60 claims.

A wrong turn on the way: reports about long ago keep a session open that covers no current window, so liveness was made to go by the end of the period
reported. The fault simulator (seed 1381) then gave up a live witness that was catching up after a power cut, and a window did not wait for it. Liveness goes
by arrival again, and the count of sealed windows alone bounds a host that lags.

## Grants beside sessions

What a session was assigned (member, take, end of listing) is a separate list and not a field of the session. Complete sessions lie in memory in their
snapshot encoding, which level 1 fixes byte for byte, and a complete session needs no grant.

A request past a quota records its other events and is then refused. Checking first cannot count the sessions that the same request would open,
and so let one request of 100,000 joins through.

## A clock that is slightly ahead

A witness whose clock is ahead owes the time until its first period begins. That rule had no tolerance, so a first report that came 15 ms after its join, while logged time lagged by more than that, left a gap
that no report could fill. The black-box check saw five such verdicts, four of them during a node's clock fault. The rule now allows the 2 s by which logged time may lag. The offset in those five was inferred, not read from the record.
