# The 31 failures of the last campaign

[Placing by heads](placing-transmission.md) and [a later fix](bugs/an-overtaken-stopped-counts-a-run-twice.md) have since mended most of what is left here.

These are the failures of [the campaign from seed 340,000,000](tracker-id.md#after-the-fixes-for-failovers). Each was read with `-history-show`, and with the chain's state printed at each announce.
They have ten causes. All were found by the generator, and none has been shown with a real client. Seeds are given less 340,000,000, and the tests of open bugs without `TestKnownBug`.

## Too high

| seeds | cause | what is left | test |
| --- | --- | --- | --- |
| 1301, 92013 | A request of Transmission 4's earlier run comes late, over its other address family, and its reply is read. It passes for a backup URL's, so the reply pairs the old run's counters with the current totals. The next announce then looks like a reset. | **Fixed.** | `TestALateReplyToTransmissionCountsNothingTwice` |
| 24747 on two networks, 60039 | The client has moved, and its first start, which has no id, is replayed from the old address. That is taken for a second machine, so the counter decides alone, and it takes a late `stopped` for a whole run. | A fix to try: that `stopped` echoes an old id, which refutes the reading. Two real machines must not lose more by it. | `AReplayFromAnOldAddressLetsALateStoppedCountTwice` |
| 28626, 1673 | A run's `stopped` comes after the next run's, and both echo one id. So replies may have been lost, the counter is trusted, and it takes the `stopped` for a further run. | 28626 is ambiguous: see below. In 1673 the `stopped` has the earlier run's key, which is a sign left to try. | `AnAnnounceThatALaterRunOvertakesCanCountTooMuch` |
| 2906, 3503, 3702, 5075, 6420, 9069 | One of two tiers misses its `stopped`, and its retry carries the earlier run. In 2906 and 3503 the tier's announces had all repeated the other's and it has no id, so the counter decides. In the others it passes for a backup URL. | The seeders 6420 and 9069 are ambiguous up to that `stopped`. For the leechers 3702 and 5075, `left` shows the carried download. That is left to try, as is a head for a tier whose announces were repeats. | `AnUnknownTiersLateStoppedCountsARunTwice` |
| 7932 | A backup URL without an id gets a `stopped`, whose reply is lost. The client resumes and retries it with more bytes. The head is not followed at its own URL without an id, and the counter finds a whole run. | **Fixed.** | `TestARetriedStoppedAtABackupURLCountsOnce` |
| 27611 | A deaf Transmission's runs cross, and the counter comes to assume two tiers. After a straggler it takes the run's `stopped` for a run of its own. | Not proved ambiguous. The rule that misfires was not isolated. | `TransmissionsCrossedRunsCanCountTooMuch` |
| 98193 | Two deaf machines share a peer id, and the second's start is lost. The first one's next announce is taken for a new run. | Not proved ambiguous: it comes from its old address, and `downloaded` and `left` add up as before. | `TwoMachinesOnABadNetworkCountTooMuch` |

## Too low

| seeds | cause | what is left | test |
| --- | --- | --- | --- |
| 2783, 5264, 5448, 5688, 6133, 6294, 7942, 8681, 9670 | A backup URL with the same `Host` and path is first heard in a run without bytes. Its zeros repeat the first URL's, so it passes for a copy or a second tier, and is later measured from its own old id. | **Fixed** for these, which level 2 counts exactly. It stays open where the run is shorter than a grace. That is not proved ambiguous: a second tier would go on announcing, and its silence is a sign left to try. | `TestABackupURLThatIsFirstHeardInAnIdleRunIsFollowed`, `ABackupURLThatMayBeASecondTierLosesBytes` |
| 4724, 4797, 5995, 6075, 8197 | After an edit the counter has fallen behind the lines, and with several tiers it is never brought level. A later edit's start has no id, so its bytes go towards that debt. They are 577 to 2,067. | A fix to try: count such a start above the mark, unless another tier may have reported its bytes. | `RepeatedEditsOfTransmissionsURLsLoseBytes` |
| 3042 | A failed `stopped` takes the resume's start out of the queue, so a `completed` is the first of its run. Its line counts the bytes, but the snatch is the counter's, which holds it back. | **Fixed.** It seemed to be only a lag, since one more announce counts this one. On new seeds eight histories lost their snatch for good. | `TestACompletedWithoutItsStartIsASnatch` |

## The two proofs

- **28626.** After an answered announce with 29,069,952 bytes come a `stopped` with 2,487,869, a start, and 125 s later a `stopped` with 58,388,376. All echo the same id.
  The last is the first run's, delayed. If it is instead the end of a third run, and the replies in between were lost, the requests are the same and 29,069,952 more bytes are right.
  Choosing the lower reading is possible, but loses a run wherever replies are lost.
- **9069.** A start, a `stopped` with 38,021,620 bytes and a start go to one URL, and then a `stopped` with 295,622,180 and no id to another.
  A second tier that was unreachable until then has moved 295,622,180 in all. A backup URL of the same tier has moved the sum of the two. 6420 is alike.
  Later announces of both tiers tell them apart, but nothing that has been counted is taken back.

## The fixes

All four apply to Transmission alone, from level 3, and add no state.

- **An idle backup URL.** An announce without an id or bytes, in a run that has reported none, gets an id once the mark has stood for a grace, and becomes the head.
- **A retried `stopped`.** A `stopped` or `completed` without an id follows the head at its own URL if that head is a `stopped` without one. The client has not read the reply, so it has kept its counters.
- **A late reply.** A repeat with other counters than the head's is not lifted to the head's totals until the mark has stood for a grace. With it, 1301 is 1 MB low, which delays may cause.
- **The snatch.** An announce that counts downloaded bytes, lacks nothing and echoes an id that lacked something is a snatch.

These are 20,000 histories of each kind with ids, from seed 360,000,000. The second fix was extended to `completed` and the fourth was made after a first run on these seeds, so they are no blind test of those.
No seed fails that passed before. The other 17 habits and the four networks came out the same, or are exact throughout. Deaf clients do not reach the changed rules, and were not run again at this size.

| habit | failures before | after |
| --- | --- | --- |
| fails over under one name, versions 3 and 4 | 15 and 5 low | 6 and 2 low |
| a URL and its backup in trouble, versions 3 and 4 | 1 and 5 high | 0 and 0 |
| one URL in trouble | 3 lost snatches | 0 |
| two URLs in trouble | 5 lost snatches, 3 high, 1 low | 3 high, 1 low |
| the same with version 4 | 3 high | 2 high |
| a second URL now and then, version 3 | 5 low | 1 low |

The failures that remain there have the causes above, or are in `CrossedRunsWithTrackerIDsCanCountTooMuch` (360001272), `ReplaysCanCostAClientWithSeveralAddressesBytes` (360008006) and `ClaimedLagsAtATierThatGotItsTrackerIDLate` (360017173).
In 360006570 the counter's debt takes 125 MB of a `stopped`, after a second URL was added, removed and added again. Level 2 counts that one exactly. None of these four is proved ambiguous.
