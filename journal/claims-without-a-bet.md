# Claims that allow no bet

**Problem.** Known tests showed cheats that never reached staff. They split each claim, announced ahead of the witness, or held no data. Fakers that no witness reached also kept the slack.
Figures are from the simulator, with 400 members and twelve witness machines unless stated.

## A trial's tail

We first planned a second, longer kind of trial. But a result lies in its swarm's buffer for over an interval anyway, so later rises are simply added to it. That slows no conviction, and routine trials find splitters too.
The first rise stays the only bet that convicts, so the bound needs no new proof. A secret total would have meant hiding each rise from the site, and was not built.

**What may refer.** The first draft bet on all later rises, and referred any suspect that claimed upload while a witness got nothing. The second rule referred all ten honest victims of `besieged-new` and of `split-route`, and by reading the first would refer those of `stalked`.
So the line is what an enemy can cause. It cannot make a client announce early, and only that refers. The rest are concerns, which those victims can get too.

That overlooked that a client has a timer for each URL and address, and that they drift apart. A tester's enemy read each first rise of an honest Transmission with three or four URLs, and fetched thrice as much.
The member was referred within 20 intervals. So only a rise by the first one's URL and address is early. A cheat that varies them is treated like one that waits for its next announce, which it could do anyway.

| seeds 881000 and 881001, two days | before | now | fake bytes paid |
| --- | --- | --- | --- |
| `proxies-splitting` | no scenario | 13 of 16 referred | 0.6% |
| `proxies-hasty` | no scenario | 8 of 8 referred | 0.1% |
| `proxies-late` | only suspect | 15 of 16 with a concern | 5.8% |
| `ring-dataless` | nearly all `good` | 80 of 80 with a concern | 0.00% |

A fixed short tail for hasty trials could miss the claim. On seeds 5200 to 5204 it paid 5.3%, and 4 of 20 referrals had lapsed by the end. That tail now runs until the trial no longer passes.
On `freeleech-site+blocklists`, 4 of 12 honest members with a blocklist got `unproved_circle`. It now also ends once a tenth of the claims is backed, and 6 of 36 such members had a concern on seeds 941000 to 941002.
Real libtorrent and aria2 behind both kinds of proxy were all referred within 71 s, in two runs with six real witnesses.
In a third, a hasty aria2 stayed at six incidents: one trial without a later rise had cleared the mark, and so ended a swarm's trials. The mark now lasts while trials are hasty.

## The slack

A faker that nobody reaches and a small honest seeder beside duplicate blocks send the same. The old rule paid both, and now both wait for a piece where the gap is about their claims. Beside other waste they are still paid, until four storage draws have shown nothing.
On one audited trace each of `hard`, `framed`, `ring-hiding` and `ring-everywhere`, the builds before and after credit the same to a hundredth of a point.

With the planner in the loop, every change draws other audits. Over 20 scenarios of two seeds, honest credit moved by −0.14 points on average. Four fell by over 0.2: `framed` 2.1, `hard` 1.1, `ring-everywhere` 0.5 and `ring-hiding` 0.4. `crowd-proxies` rose by 1.0.
That was noise. On seeds 940000 to 940039 with 200 members, `framed` moved by −0.2 ± 1.1 points and `hard` by −0.1 ± 0.6 (95% intervals), while single seeds moved by up to 12.

## Lies in outages

These are `outage-cheats` without audits on seeds 7100 to 7107, each change by itself. The choice was made on these seeds.

| change | fake bytes paid | honest credit |
| --- | --- | --- |
| None | 3.39% | 99.77% |
| No slack from other periods | 3.37% | 99.76% |
| An unexcused gap enters the belief | 1.88% | 99.89% |
| A member with a fortieth held is paid last | 2.44% | 99.74% |
| A member with a tenth held is paid last | 2.42% | 99.81% |

We had blamed the saved slack from one trace, and were wrong. The belief does best, but lets a fault count against a member, which two tests forbid. The bug stays open.

The line is now **a fifth**. With a tenth, honest credit on the three seeds of the paired test was 0.21 points under level 3's, which that test forbids. Without the rule, the known bug's community passed its bound, with 45.7%.
A fifth was the only other value tried, and passes both. On the new seeds 661000 to 661007 (400 members, two days), it took level 3's honest credit from 99.88 to 99.91%, and fake bytes from 9.6 to 6.6%.
One of the test's communities still loses 0.6 points.

## A hundred communities

Each had 200 members for two days, with a ring of 20 and users of the four public tools, on seeds 882000 to 882099. No honest member was suspect or had a concern at the end, and none was ever referred.
All fake bytes together were paid 0.19% on average and 1.7% at worst, but the fakers' bytes dominate that. The ring alone had 3.0% and 60%, with four communities over 10%. The users of Ratio Ghost had 0.8% and 53%, with two. Those runs were not traced.

## The port pool was not built

It would let a trial convict a member that calls the witness, by hiding the right port among 768. Staff would still have to issue a new passkey first, and such cheats are referred today.
It needs the shard to know that a reply went by HTTPS, a memory of the ports shown to each address, and a small uTP window for each connection where there is now one for each socket.

We also doubt that the port stays secret on a shared seedbox (argued, not tried). A neighbour can use up the address's uTP allowance at the witness. The client then falls back to TCP, which shows the port in the socket table.
If the neighbour also fills the port's handshake slots, its own call is the only one counted. A pool must therefore lose the bet on any TCP connection or dropped datagram from that address.

## Rings that block every witness

Of 60 members of `ring-hiding`, 33 ended suspect and only 19 had a concern, since `no_data` needs under a tenth of the claims backed. A member with a blocklist and outside peers is their twin, so none can be referred.
Any suspect that two machines have asked in vain now has the concern `unchecked_claims`, until it sends a piece or is no longer suspect.
The same 60 then had 35 concerns. The other 25 ended good. No member of `blocklists` had one, among 600.
