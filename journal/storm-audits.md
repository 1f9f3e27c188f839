# Who is audited in a storm, and whose word counts

Pairs are honest bytes credited / fake bytes paid, in percent.

## Real bytes paid five times what the simulator did

A storm of 1,000 light peers paid 9.5% of the fake bytes. We played it again, kept the recorded windows, and scored them with the truth beside them:

```sh
lanternhold swarm ... --seed 2 --duration 6m --members 1000 --storm-peers 1000 --old-torrents 0 --seeds-per-member 0 --releases 0 \
  --cast ring=50 --storm-bytes 8388608 --uplink-bytes-per-sec 80000 --storm-announce-every 2.5s     # a 15 s interval, four witness machines
```

It paid 0.55% until age 4 and 10.75% from then on, which is why an earlier look at such windows had found only 2%. Nearly all went to nine inflaters that
no probe had reached, with probabilities of being honest from 0.93 up. The others were near zero. Light peers have no limit on their downloads, so without a probe nothing says how fast a line is.

We had suspected the allowance, and the periods before and after the storm's own. The causes were two that the simulator hardly has:

- **Only finished members were probed.** Light peers have no end game, so a sixth waited for a last piece from a slow neighbour. Any cheat can do the same by reporting
  one piece too few. The new scenario `storm-unfinished` paid such cheats 15.6%, and 6.3% afterwards, at 3,000 members.
- **A probe that got nothing counted as done.** That was 46 of 453. An unconnectable member must dial the witness, and a leecher often has no connection to spare.

| code | seed 2 | another seed |
| --- | --- | --- |
| Before | 99.85/10.75 | |
| Unfinished members are probed | 99.94/6.9 | 99.58/2.1 |
| **And a missed probe is repeated twice** | 99.95/1.9 | 99.78/1.3 |

A run whose peers all left before the calm, so that nobody could be probed, gave 96.2/19.7. That is the case without witnesses.

### Changing the prior did not mend that

The unprobed learn a prior of their own. It is low because probes go to the largest claims, and then it flatters a large claim that was missed. That is a real
flaw of the model, but each cure only traded honest credit for fake, and mostly at a bad rate. The simulated columns are 6,000 members and seeds 1 to 4.

| prior of the unprobed | the recorded run | `storm` | `storm-harsh` | `storm-informed` |
| --- | --- | --- | --- | --- |
| **Their own** | 99.85/10.75 | 98.6/1.4 | 98.1/4.5 | 97.7/8.5 |
| At least the pooled one, in every round | 99.8/4.0 | 98.1/1.4 | 97.3/4.3 | 89.7/3.7 |
| The same in the last round only | 99.8/4.2 | 98.4/1.5 | 97.7/4.5 | 94.4/5.2 |
| One prior for all without an excess | 99.8/4.2 | 99.8/3.1 | 99.4/7.5 | 91.6/4.2 |

### But a low floor was needed at 60,000

There probes are scarce, and repeating them took nearly all large cheats out of the unprobed group, whose prior then fell further. We saw it only at full size.
The fake bytes here are the inflaters' alone.

| | `storm`, seed 22000 | 22001 | `storm-harsh`, 22000 | 22001 |
| --- | --- | --- | --- | --- |
| Before any of this | 99.5/2.6 | 99.9/2.3 | | |
| With repeated probes | 99.9/4.0 | 99.9/3.1 | 98.9/5.1 | 99.4/5.3 |
| The bar at 14 in place of 8 | 99.9/3.5 | 99.9/2.4 | 96.8/3.6 | 98.5/4.5 |
| At least the pooled prior of those without an excess, in the last round | 99.8/2.6 | 99.8/2.1 | 98.6/5.0 | 99.3/5.3 |
| **At least a fifth of the whole crowd's, in the last round** | 99.4/1.7 | 99.4/1.5 | 98.6/5.1 | 99.2/4.9 |
| At least half of it | 96.6/1.1 | | 97.2/4.1 | |

On a new seed the chosen floor gave 98.7/1.5 over all fake bytes in `storm`, which misses the target of 99 by as much as the seeds differ. We did not tune it again.
The real-byte storm, on a new seed too, gave 99.95/1.0.

## One lying host

A host can report a trickle from a probe, and take more than it was told in a closed audit. `storm-lying-host` has one of four do both to every honest member, and
vouch for the cheats. `storm-framing-host` does it to one in ten. Rows add up, at 3,000 members and seeds 1 to 3, so 8,547 are honest.

| change | lies about all: suspect, credited | frames a tenth |
| --- | --- | --- |
| Before | 508, 82.0% | 58, 96.6% |
| A record is told the kindest posterior that leaves out one host, and a host's probes are dropped if they stand out | 35, 81.0% | 3, 96.5% |
| The same for its closed audits | 45, 80.7% | 3, 96.6% |
| **A record's steady multiples need two hosts** | 3, 95.8% | 0, 96.6% |

We expected dropping the audits to restore the credit, and it did nothing. The same excess also reached the storm through each member's record, as odds of only 6 to 1.
But a quarter of the crowd had it at one level, the learned prior followed, and everyone paid. Leaving the witnesses' other evidence out of the record changed nothing.
The rule of two hosts holds outside storms too. There `crowd-proxies` went from 0.05 to 0.56% paid on two seeds, and as many cheats were convicted in time.

On new seeds, at 6,000 members, 901 of 22,796 honest members became suspect before and 3 after, against 4 with no liar. The price is that informed inflaters,
whom only a probe exposes, are suspect less often: 311 of 1,200 against 521. Their bytes are held as before.

A second probe by another host would let us pay the framed too, but probes already reach only half the claimed bytes. So a host that frames few still has their bytes held
until staff revoke it or pardon them.
