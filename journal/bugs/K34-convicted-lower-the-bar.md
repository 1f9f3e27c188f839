# Convicted members lowered the bar for the rest of their ring

**Found by** the developer of credit, in tracing what a simulated ring was paid.

**How it showed.** A proxy whose chance of honesty was 0.1 was paid 12 GB at a bar of 0.4. This may be part of K34, whose run on real machines was not repeated.

**Cause.** The last bar falls where false claims dwarf a swarm, since the budget then denies nearly all of them. Convicted members take nothing from the budget, and their claims still counted.

**Fix.** From level 3 they do not. Over eight seeds of `triplers+ghosts+ring-everywhere`, liars that cannot be dialled were paid 2.8% of their fake bytes on average, against 4.3%.

One other route was seen and left. A member with a clean record that first lies in a swarm whose gap convicted members explain is paid at once, at the bar of age 24.

**The run itself** was not scored again, so this is no full trace. Two experiments narrow it down.
Without a storm, the simulated recipe (`real-bytes`, 400 members, seeds 46000 to 46004) pays rings 0.00% at level 2 and 0.05% at level 3. So the level alone does not explain it.
A storm does pay newcomers all their fake bytes while those are within its slack. In a made-up crowd of 6,000, a gap of 1.3% was paid in full at all three levels, and one of 2.7% not at all. At 2.01% level 1 paid nothing, and the later levels all.
The run's lies in its storm were under 2%, so the slack is the likely source of what was paid at once, and the falling bar of the rest. The design allows the first.

**Cost.** Honest credit in those runs fell from 99.65 to 99.59%.

**Test.** `TestTheLikeliestBytesArePaidFirst` in `internal/core/score/v2/payment`.
