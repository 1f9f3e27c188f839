# R67: staff get false or missing signs

**Found by** the developers, who documented it.

**One promise is broken, and stays open.** The manual says that a machine which is listed as drained can be stopped at no cost. A planner that stalls in mid-round for longer than a lease can still give it a task, whose reports then go missing. That convicts nobody.

**Attempt.** These were weighed by reading, and none was built. A last look at the plan before sending leaves the same gap after that look. The remedy that is left is for the shard to decline, from level 5, a task that was planned over a lease ago. A closed audit has its number by then, so it must be discarded there, and traces with old assignments must still replay.

**Test.** `TestKnownBugAStalledPlannerGivesADrainedMachineATask`.

**The rest breaks none.** `shared_address` and `shared_passkey` follow their stated rules, change neither standing nor credit, and the manual names a household as an innocent cause. A thief who is never online with the owner sends what a travelling member does. `seems_blocked` compares machines, so it cannot see a list that has them all.
