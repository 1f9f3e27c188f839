# Convicted members lowered the bar for the rest of their ring

**Found by** the developer of credit, in tracing what a simulated ring was paid.

**How it showed.** A proxy whose chance of honesty was 0.1 was paid 12 GB at a bar of 0.4. This may be part of K34, whose run on real machines was not repeated.

**Cause.** The last bar falls where false claims dwarf a swarm, since the budget then denies nearly all of them. Convicted members take nothing from the budget, and their claims still counted.

**Fix.** From level 3 they do not. Over eight seeds of `triplers+ghosts+ring-everywhere`, liars that cannot be dialled were paid 2.8% of their fake bytes on average, against 4.3%.

One other route was seen and left. A member with a clean record that first lies in a swarm whose gap convicted members explain is paid at once, at the bar of age 24.

**Cost.** Honest credit in those runs fell from 99.65 to 99.59%.

**Test.** `TestTheLikeliestBytesArePaidFirst` in `internal/core/score/v2/payment`.
