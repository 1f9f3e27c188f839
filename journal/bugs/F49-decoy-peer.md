# F49: a second peer id keeps a cheat from every audit

**Found by** the tester of witnesses and conviction.

**How it showed.** A tripling relay followed each announce with one under a second peer id and `left=1`. The member had 0 to 2 closed audits in 18 to 32 intervals under a staff order.

**Cause.** Only the member's peer that was heard last was a candidate, and that one neither seeded nor uploaded.

**Fix.** From feature level 3 the candidate is the peer that still announces, seeds, and has claimed upload most lately. Only that peer's announce opens a trial, so a decoy that seeds and claims nothing new hides nothing either. For one that does, see `decoy-that-claims-a-byte.md`.
The first version dialled up to three seeders. That included one that had left, whose VPN port a stranger may hold by then.

**Cost.** After a client changes its peer id without a stop, trials in that swarm can wait for up to 1.3 intervals.

**Tests.** `TestASecondPeerIDKeepsNoSeederFromItsTrials` in `internal/core/torrent`.

The tester's cheat then wins 24 bets of 24. Its decoy names a second port, so it reaches `needs_new_passkey`, and is convicted once staff have replaced that.
