# R67: staff get false or missing signs

**Found by** the developers, who documented it.

**One promise was broken.** The manual says that a machine which is listed as drained can be stopped at no cost. A planner that stalls in mid-round for longer than a lease could still give it a task, whose reports then went missing.

**Fix.** From level 5 the planner sends a deadline with its tasks, a lease after it read the machines' modes. A shard takes nothing later, and answers with its time. The planner then reads the modes again, and sends what is left with a new deadline.

A last look before sending leaves the same gap after that look. Declining every late task would stop all audits while a shard that is down makes each round slow. Traces keep the old command.

**Cost.** A slow round makes two more calls. A trial of a machine that was drained during it loses its number, as when a planner dies.

**Test.** `TestAStalledPlannerGivesTasksOnlyToMachinesThatStillWork`.

**The rest breaks none.** `shared_address` and `shared_passkey` follow their stated rules, change neither standing nor credit, and the manual names a household as an innocent cause. A thief who is never online with the owner sends what a travelling member does. `seems_blocked` compares machines, so it cannot see a list that has them all.
