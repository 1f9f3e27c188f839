# N660. A machine whose clocks both ran fast moved logged time

Superseded in part. A rebooted machine now keeps its own clock if that is earlier than its peer's holdover by no more than the peer may have gained alone, and is not behind the logs. The feared cost is small, since a clock that is wrong by more than half of the absence still yields, and a late time ends nothing early. All earlier tests of clocks pass unchanged.

**Found by** the developer who mended [N400](N400-a-drifting-clock-drags-the-holdover.md), who left it as a known bug.

**How it showed.** C was down, and both of A's clocks ran fast, as they do when a time daemon slews them or the oscillator is off. On real processes A gained 10 s in 40 s, and logged time gained all of it. Windows and tokens then end early.

**Cause.** Of two holdovers the later was always taken, since a delay or a suspended machine makes one too early.

**Fix.** The earlier is taken, unless the later leads by more than a clock at twice the rate could have gained since another machine last bore it out. The other machine must then have been suspended.
A node yields only as far as its last probe's round trip proves, so delays cannot pull two holdovers down in turn. A holdover whose machine the last majority outvoted yields either way, so a machine that was seen to run slow does not win.
In the same run on real processes, logged time was within 0.1 s once the clocks were 2 s apart.

**What failed.**

- A suspended node took the first of its waiting frames that was far enough ahead, and its peer then yielded to that, 2.9 s behind. A holdover that was taken from a peer now yields until a prompt reading has settled it.
- A fast clock reads its peer's 5 ms late, so a stamp was 2,005 ms ahead. A stamp now leads the best clock by 1.9 s at most.
- N730, which a tester showed on real processes: after 14 s without its peer, the fast node stamped before it had heard the other's holdover, so logged time jumped by 5.8 s. Seventy seeds of a cut had not shown it, and a pause does. After 5 s of silence, a node now stamps only once a majority of clocks or a peer's holdover agrees (`TestAMachineThatRunsFastWhileItIsPausedWaitsForTheOthersTime`).
- N731, from the same tester: a restart forgot that its machine had been outvoted, so a slow one then held the time back. The restart marker now keeps that.
- N733, from the same tester: a restarted node took its holdover for unchecked since the boot, and so yielded to a machine that had been suspended for 25 s. The marker now also keeps when it was last borne out, which is one more write to memory each second (`TestARestartBesideASuspendedMachineKeepsTheTime`).
- The simulator woke a node by the world's clock, so a slow node served nothing. It now uses the node's own.

**What is left.** Two machines cannot tell which of them has begun to run wrong. If that one runs slow, logged time runs slow with it until a third node returns, where it was right before. That delays deadlines, and ends none early. So does a suspension that lasts under half of a longer silence, or under about 6 s, unless the wall clock is set afterwards.
A machine that has rebooted has no holdover and takes its peer's, with all that this has gained meanwhile. Trusting its own wall clock there would let the commoner fault back in, which is a wrong clock after a boot.
The tests are `TestKnownBugOneOfTwoMachinesThatBeginsToRunSlowDelaysTheTime` and `TestKnownBugAMachineThatRunsFastAloneMovesTheTimeOfARebootedOne`.

**Tests.** `TestAMachineWhoseClocksBothRunFastHasNoSayInTheTime` and `TestAMachineThatRunsFastWhileItIsAwayHasNoSayInTheTime` in `internal/faultsim`. Two more in their file hold what was right before.

**Cost.** The slow machine above, a wait of a heartbeat or two after a silence if the clocks disagree, and three bytes in each node heartbeat at feature level 5.
