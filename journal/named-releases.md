# Late backing pays the bytes that it backs

**Problem.** The judge pools a member's unbacked bytes. When a download came late, it inferred from sums whether those bytes were still held, or had been paid by the allowance. The scorer guessed in the same way what a pardon had paid. Each wrong guess paid another claim, at that claim's price.

**Why no test saw it.** The property test checked that each torrent was awarded its multiplier times what it was credited, and that a final pardon made everything whole. Both hold when the wrong torrent is credited. The new test keeps each claim apart, and demands that it is paid what backs it, and no more than its own excuse allows.

| option | result |
| --- | --- |
| Release the backed torrent's holds first | Not built. The judge would still credit the wrong number of bytes. |
| Number the pardons | Not built. The scorer still could not know what a partial pardon left, or which verdicts were on their way. |
| **Remember the bytes that stop being held while unbacked** | Built. The ledger divides each release among them before the judge sees it, and records that in the step. |

**What the new test then found.**

- A verdict's own claim was advanced on the strength of another torrent's excuse.
- If some of the bytes that staff saw were paid before the pardon, it paid as many newer ones. Holds now say when they were judged.

**Replay** keeps each member's holds and runs the ledger's own code on them. A member's first step of level 5 records its earlier holds, up to 1,024.

**Limits.** Bytes that left before level 5 have no name, so their backing follows the old rule. What is paid for a revoked machine's denials is taken from the excused and then the oldest holds, since a denial names no torrent. Past 16 held claims in a period, or 128 holds, windows merge, and a release then goes by torrent and multiplier.
