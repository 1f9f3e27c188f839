# Backing keeps its downloader

**Problem.** Level 2 carried backing as bare sums: the open period's, each bucket's spare bytes, and each closed period's. It guessed their downloaders from overlapping times. F15, F16 and F17 are three wrong guesses.

| option | outcome |
| --- | --- |
| Widen the span from which sources are guessed | Not built. It mends one timing, and a share by overlap can still be diluted with downloads that other periods used. |
| Admit a free download to the sums only once it is proved | Not built. The limit of four copies still needs names, and so does a member's own download. |
| **Make every sum a list of lots, by downloader and terms** | Chosen. A byte is in one list at a time, and a period is paid only from its own. The sums follow from the lists. |

The open period is offered lots for what it is thought to have received, and takes only what it pays from. A download that it borrows before its window is repaid when it is entered.

**A member's own lot.** Which lot pays which claim is a guess. If S sends a copy to A and A one to B, then S may be paid from B's lot, which leaves A only its own. So A may use as much of its own as others were paid from third members' lots while it was there. In sum it never gets more than the others downloaded.

**What the properties found.** With peers that announce on time, the first version paid 600 random swarms in full. With peers that sleep for hours it took three more changes, which [the sleeping seeder](bugs/sleeping-seeder.md) lists, and a [fix in the judge](bugs/release-beside-an-excused-claim.md). The property for accounts with no data found that a swarm forgot who was unproved, in two ways: when its shard had had no assignment for 48 intervals, and when an audit's result expired before the lot did.

**The switch.** A state of level 2 names few downloaders. Its unspent bytes go first to the free downloads that it still knows, which can only hold them, and the rest count as charged. No byte is added. Over 200 random histories the invariant on minting holds across the switch, and at least 98% as much is backed (`TestTheSwitchToLevel3LosesAndAddsNoBacking`).

**Cost.** Without audits, on 400 members, two days and seeds 11 and 12, `ordinary` and `freeleech-site` did not change. `ring` went from 99.35% of honest and 3.1% of fake bytes to 99.27% and 3.9%. That was measured before the changes for sleepers, and was not traced.
