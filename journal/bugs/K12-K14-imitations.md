# K12 to K14: a delay or a loss imitates another client

**Found by** the generated histories, and shown on real processes by the tester of the core.

**How it showed.** A run counted twice: after a late start under a second key (K12), an old start in place of a resume with totals (K13), or Transmission's `stopped` ahead of its run (K14).

**Cause.** The requests equal an undisturbed client's: see [the proof](../counting-too-high.md).

**Fix.** From level 3 [the tracker id](../tracker-id.md) makes the requests differ in K13 and K14, and for a key that rotates at a pause.

**What is left.** The proof stands for clients that echo nothing, and for one that has missed the replies that would tell. A second URL's late start has no id,
like a restart under a new key, so K12 remains for clients with a key for each URL. `Host` could tell those two apart. That was not built, since a restart may go to another node's name.

**K14 came back at level 5,** for a Transmission that cannot be redirected, as the last check's script showed: 90 for 70. Our test read the total before the client's lone claim had lapsed. Now an announce that closely follows a start does not count by silence alone if the `stopped` before it had the same new peer id. That loses such an announce of a client that then crashes: 0.025% of the bytes of mirrored Transmissions in generated histories. `requireCount` now also requires that silence adds nothing.

**Tests.** `TestTrackerIDsTellHistoriesApart` and `TestImitationsCannotBeToldApart`, and the known bugs of those names.
