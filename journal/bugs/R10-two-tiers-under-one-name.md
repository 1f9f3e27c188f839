# R10: two Transmission tiers under one host and path

**Found by.** The generated histories of tiers.

**How it showed.** A second tier was down until after a pause. Its `stopped` held both runs, and 210 bytes of 110 counted.

**Cause.** A request without a tracker id went on from the lowest line with its name, as if every tier had been heard.

**Fix.** At level 5, once a client with one name has echoed an id, a `stopped`, `completed` or `paused` without one goes on from no line.
Of 40,000 modelled histories under one name, 13 of those that echo before their first bytes were too high, and none is.

**Test.** `TestTiersUnderOneNameAreNotCountedTooHighOnceAnIDHasComeBack` and `TestTheLateStoppedOfASecondTierUnderOneNameCountsOnce`.

**Cost.** A client with one URL of ours, whose trackers are edited in a later run just before its `stopped`, sends the same. It loses up to its last rise.

**What is left.** A client that has echoed no id yet is still counted too high: 2,058 of 60,000 modelled deaf histories under one name are, and 222 of as many that echo.
Its commonest history is a `stopped` of 100, a `started` from zero and a `stopped` of 110, which is also two plain runs.
We tried adding nothing for a `stopped` that can hold all earlier runs. Of 300 faultless deaf histories with one URL, 53 were then low in place of 1, by 0.6 to 1.2% of upload.
That contradicts the assumption that a `stopped`, a `started` from zero and a further announce are a reset, so it was not kept. Holding those bytes until the next `started` would lose less, and was not built.
`TestKnownBugADeafTransmissionsSecondTierUnderOneNameCountsTooMuch` shows it.
