# Held bytes that a late download backs are never released (open)

**Found by** the tester of the console.

**How it shows.** A leecher announces on time, and reports the missing 60 MB about 30 intervals later. Nothing is released.

**Cause.** The report's span begins at the leecher's last announce, so it overlaps no period that holds bytes.

**Two fixes failed, and both are undone.**

1. A period got the later downloads of any member that had been leeching in it, once nobody had claimed them for two ages. The tester of the credit fixes showed that this paid a faker that had left, and left a sleeping honest seeder suspect.
2. Only a period with one uploader got them, and only from a member that had received something in it. The tester of the follow-up fixes got round that with [one block](one-block-takes-a-sleepers-download.md).

**Why there is no third.** Until the real sender reports, the tracker sees the same announces whether the leecher reported late or the first claimant inflated and someone else sent the rest. A least share of the claim only sets the inflater's price: one that sends a quarter was paid in full too. A longer wait only sets how long the seeder must sleep. Asking that no other member was listed fails where the sender's own announces were lost, and was not built. Held bytes can still be paid by a pardon, and paid ones cannot be taken back.

**No rule is safe, however long it waits.** Two more were considered.

- *Release when the late downloads cover all of the period's claims.* They do so for the inflater that sent one block and claimed a copy.
- *Release once the horizon has passed, and nobody else can claim them.* That takes nothing from an honest member, but pays that inflater whenever the real sender crashes.

Take the report's announces. In one history the claimants sent everything, and the leecher said for 30 intervals that it still lacked the bytes. In the other the leecher told the truth: the claimants inflated, and the rest came later from a web seed, or from a seeder whose announces were lost. The tracker hears exactly the same, for ever, and only the first may be paid. A client whose `left` falls on time, and whose counter follows late, is paid already.

**Tests.** `TestKnownBugALateDownloadReleasesNothingOfSeveralUploaders` in `internal/core/score/v2` plays the report's steps with one uploader and with two, and is expected to fail. A fix must also pass `TestALaterDownloadBacksNoEarlierClaim`, which has both attacks.
