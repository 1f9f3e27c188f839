# A leader's clock that is behind moves a gap off its claim

**Found by** the fault simulator, in seeds 2226, 2476, 4805 and 9368 of the first 10,000.

**How it showed.** A window was sealed 1.3 to 2 s before its deadline, and a claim in it lacked no report, although a missing one overlapped its span.

**Cause.** The rules for gaps allowed for any error of the witness's clock, and took logged time to be true. In all four seeds a node's clock had been set back.

- Logged time never decreases, so it stands still until the leader's clock has caught up. In seed 9368 it stood for 2 s. A claim began during a lost report, the next report arrived later,
  and both were logged at the same millisecond. The gap ended at that arrival, so the two did not overlap. With two nodes up and one clock wrong this lasts as long as the fault.
  A late report that filled the end of such a gap then moved it back by its own length, in which logged time had not moved.
- A leader that is under 2 s behind goes on stamping. In the other three seeds it was 1.5 s behind, so a right witness clock seemed to be ahead, and the gap was moved back by as much.
  There the claim really began after the lost report had ended. But the record says otherwise: the report's period overlaps the claim's span, and the witness's clock is right.

We considered making the checker compare true times, which would have excused those three. Nobody outside the simulator has the true times, and the promise is made about the record. So the checker is unchanged.

**Fix.** From feature level 3 a gap includes the millisecond in which the report after it arrived. What is left of it after a late report [keeps that end](reordered-reports-move-a-gap.md).
A gap that ends before its own stamps is extended towards them, by up to the 2 s that logged time may be wrong.

With clock jumps as most of the simulator's faults, 5 of about 480 seeds failed before, and none of 1,500 after.

**Cost.** The gap of a witness whose clock is ahead ends up to 2 s later.

**Tests.** `TestAGapTouchesTheClaimThatBeganInItWhileLoggedTimeStood` and `TestAGapKeepsItsStampsWhileLoggedTimeIsALittleBehind` in `internal/core/torrent`.
