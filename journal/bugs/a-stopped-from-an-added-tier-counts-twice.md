# A `stopped` from an added or hanging tier counted twice

**Found by** the tester of [placing by heads](../placing-transmission.md), with scripted requests on real processes. Three of these came with that change or the one after it, and were in no release.

| how it showed | cause | fix |
| --- | --- | --- |
| Two URLs are added within the first interval: 210 MiB of 150, with no fault. | No id had come back yet, so the counter decided alone. | In the first run the heads cap the counter. |
| An added tier's `stopped` comes 35 s after the first one's: 298 of 150, or 200 if it was never heard. | Lower counters after a `stopped` passed for a whole run at a backup URL. | Only a URL that is known to be a backup ends a run whose start nobody heard. |
| A second tier hangs through two pauses: 230 of 130. | The chain forgot that tier at the second one. | It keeps it while a report of the first pause may still come. |
| libtorrent loses the replies to a `stopped` and a start: 100 of 160. | Its next `stopped` passed for the overtaken end of the first run. | Not if that run has had one. Asking for one with more bytes was too little, as the next tester showed. |

**Undone.** An added tier that is first heard after the resume passes for a backup URL: 240 of 190, and 231 in the release. For a while a new URL's `stopped` added nothing after a change that no new URL explained.
The next tester showed with stock Transmission that this loses a whole run when a backup URL is edited, which is likelier. The two send the same requests.

**Cost.** A backup URL that first hears the `stopped` of a run whose start failed everywhere loses that run, as in the release. With slow tiers, backups and changes of the URLs together, 4.5% of generated histories were low against 3.8%, before that rule was undone.

**What is left.**

- A `stopped` times out, the backup URL takes its retry and the resume, and it then arrives: 210 of 140, as in the release 79328b7. A short run that ends back at the first URL sends the same requests.
  Only offering those bytes would tell the two apart, but would lose a last run. That was not built.
- A tier is removed, and within 30 s of the next pause a later run ends at a backup URL. Stock Transmission lost 1.7 of 8.9 MiB, which it did not before placing by heads. The removed tier's `stopped` would come there too after a time-out, with fewer bytes moved, so the lower counts.
- An edited URL's start fails and is repeated with over 1 MiB. Those bytes are lost, since its tier may be older. That the first URL had echoed an id until then is a sign left to try.

**Tests.** `TestStoppedsThatComeLateOrFromAnAddedTierCountOnce` and `TestAShortRunAfterLostRepliesCounts` in `internal/core/torrent`.
What is left is `TestKnownBugAStoppedThatOutlastsAFailoverCountsTwice` and `TestKnownBugAnEditedURLWhoseStartFailsLosesBytes`.
