# Placing missing reports by the tracker's time

## The problem

Level 3 placed a missing report by the witness's stamps, corrected by what it could see of that clock's error. Five known bugs were histories in which it saw too little: a slow join beside a clock that is ahead, two stays under one name, a clock that is set between stays, and a second stay with an equal join. Each could let `guilty` through with a report missing. Each also has a twin with the same events and nothing missing, so no estimate is right in both. Marking is safe in both.

## The rule

- A missing report is owed from the stay's logged opening, and ended before a later report was logged. Those two times bound the gap.
- Only number 1 is a first report, or the next number at the very stamp where the last stay ended. `first_seq` and `stay` let a witness say what the tracker used to guess. Both are applied when the line is read, so the state machine has no new field for them.
- Stays that a report could be of share their earliest opening, and each event counts as word from all.
- An equal join after a stay's end opens another.

## Options

| option | result |
| --- | --- |
| Mark a whole stay, to its last event, once it lacks any report | An earlier attempt. A long stay with one lost report marked every later window, and its arrears ended it. |
| **End the gap at the arrival of the next report** | It needs no clock either, and marks nothing later. The tests of arrears and of short shields pass unchanged. |
| Start an assigned stay's gaps at its opening too | Not built. It cannot begin before its assignment, so its clock's lead has a true bound, and a wider gap would only widen the excuse. |
| Allow every open stay a deadline's head start on its join | Not built, since every window with such a stay would finalize late. A grace is the most that a witness which reports once a window always meets. A clock that is seen to be ahead gets the deadline. |
| Share debts with a stay that was given up without any report | It would leave every later stay of that name in doubt for days. A first report within 2 s of its own join now settles that case. |

What is left needs a clock that is ahead by more than a grace, and a join and reports that are all late by as much. Its twin is every prompt witness.

## Checks

The property test now draws slow joins beside clocks that are ahead, clocks that are set between stays, and named stays, for which it allows no needless mark. It passes 40,000 histories, and the fault simulator's seeds pass.

It found three faults on the way. A join of 28 s beside a clock an hour ahead outlasted the grace (1 history in 5,000). And twice an acknowledged report was dropped or doubled after a clock was set back, because a period that the stay had covered passed for a repeat. The number now decides.

The first version counted every marked window as arrears, and took no number but 1 for a first. A test's witness that numbers on and loses a tenth of its reports was then refused new stays. Arrears now count only the windows where the gap likely lies.

An equal join also opened a second stay when the first had only been given up. The checker of promises cut a witness off, let it join again and deliver everything, and got 7 marked verdicts of 7. Such a join now reopens the first.

[Equal joins](equal-joins.md) were later given a rule of their own.

## Cost

A witness without `stay` whose join is retried alone after its final report gets needless `insufficient_evidence` for one deadline. One that numbers on without `first_seq` gets it for each later stay. The shipped witness does neither.
