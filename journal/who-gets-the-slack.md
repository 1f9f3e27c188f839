# Who gets the slack

**Problem.** One rule was pulled both ways. Denying the slack to every member without a good piece held [small honest seeders](bugs/small-honest-seeders-held-for-timing.md) that had left. Paying small claims after a wait paid [small fakers](bugs/K29-fakers-keep-the-slack.md).

**Rule.** The member's record counts the serving and possession audits that ran to their end and got no good piece. A member with fewer than two waits until age 12, and is then paid as at level 2. One with two gets only what the others' claims leave, until it sends a piece.

| who | what happens |
| --- | --- |
| An honest seeder that leaves before or during the visit | An audit ends only with a later announce, so none is counted. It is paid at age 12. |
| An honest seeder that is busy | It leaves a third of its audits unanswered. One is forgiven, and a later piece releases everything. |
| An honest seeder with a blocklist, or that neither takes nor makes a call | It looks like a faker. It has the slack where it was charged for a download, and everywhere once it has a good record. |
| A faker with a closed port | An audit that meets nobody counts, since the member was there and was told of the witness. |
| A faker that leaves after each claim | It sends what the first seeder of this table sends, so no rule can pay only one. It gets what level 2 gave, until gaps make it doubtful. `fakers-restless` is paid 0.01% before and after. |

## Steps

The first two columns are the testers' scripts on real processes: small seeders beside a gap of 2%, and runs of the two fakers that passed. The others are fake bytes paid and honest bytes credited, on 400 members, a day and seeds 81100 to 81119. Each row adds to the one above.

| | small seeders | fakers | `gleaners` | `fakers-excused` | `blocklists` |
| --- | --- | --- | --- | --- | --- |
| The release | 99% | | 97% | 80% | 97.9% |
| Before | 5 to 17% | some | 8.3% | 41% | 99.5% |
| One unanswered audit denies the slack | 0% | 3 of 10 | 3.7% | 25% | 98.8% |
| Two do, and two machines shorten the streak | 98% | 13 of 14 | | | |
| An asked member waits for its period to close | | 10 of 12 | 14% | 35% | 99.3% |
| So does a small claim of any other, and the age is 12 and not 8 | | 10 of 10 | 5.1% | 23% | 96.4% |
| **A record better than a newcomer's ends the timing error's hold** | | | 5.1% | 30% | 97.7% |

Any change draws other audits, so `gleaners` and `blocklists` move by a few points by chance.

- **One audit is too few.** A first claim calls for a routine audit, so a seeder that stays three intervals has been asked once.
- **The guess at the script's failure was wrong.** It failed mostly with nothing paid. Its fakers claim for seven to ten windows, and the streak that makes a newcomer suspect needed eight. It now needs five where two machines have asked in vain. Four made 6 of 240 members with a blocklist suspect in `hard`, and five makes 3, against none before.
- **The other failures** paid 13 and 20% in one window, in which a seeder's counter lagged and the open period's estimate showed no gap.
- **Age 8 was too early.** The planner spends three closed audits on a faker before its second serving audit.

## A free download is no sign of the data

Any download exempted its member from the rule, so a ring without data had only to report free ones. Now only a charged one does. On 1,000 members, two days and seeds 81200 to 81202, `ring-dataless` went from 7.5 to 0.18%, against 4.5% for the release. Its honest members went from 99.66 to 99.95%, and `freeleech-site` from 100 to 99.97%.

## Members with a blocklist

Two seeds on which they fared worst were traced. In one, a newcomer with 5% of a balanced swarm bore the timing error for good, which the table's last row mends.
In the other, their own free downloads backed nothing, for want of a piece, and that gap fell first on the members that had sent none. That is the history of `ring-dataless`, so it cannot be paid. It is also the likely cause of the 60% that was once seen, and of their 66% in `hard`, against 84% for the release.

**Tests.** `slack_test.go` in `internal/core/score/v2` has one for each row, and `TestANewcomerThatSendsTwoMachinesNothingIsSuspectSooner` is in `internal/core/judge/v2`.

## What its tester found

- **A faker could stay and never be asked.** In a busy swarm the planner asked only a member whose last announce had raised its upload, so repeating each announce got a faker paid at age 12.
- **An honest seeder that missed two audits was never asked again**, and stayed unpaid and suspect. The release paid it.

The planner now asks any member with held bytes and no good piece twice in each swarm, whatever it announces. After n audits it asks again with a chance of 1/n² in each round. `TestAMemberWithHeldBytesIsAskedEverMoreSeldomWhateverItAnnounces` in `internal/core/audit` shows both.

A faker that announces over IPv6 where witnesses have only IPv4 is never asked, and is paid as in the release. An honest seeder there sends the same announces, and could never send a piece, so holding one holds the other for good. `TestKnownBugAFakerThatNoWitnessCanAskKeepsTheSlack` stands for it and for the faker that leaves.
