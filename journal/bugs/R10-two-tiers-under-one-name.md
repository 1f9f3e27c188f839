# R10: two Transmission tiers under one host and path

**Found by.** The generated histories of tiers.

**How it showed.** A second tier was down until after a pause. Its `stopped` held both runs, and 210 bytes of 110 counted.

**Cause.** A request without a tracker id went on from the lowest line with its name, as if every tier had been heard.

**Fix.** At level 5, once a client with one name has echoed an id, a `stopped`, `completed` or `paused` without one goes on from no line.
Of 40,000 modelled histories under one name, 13 of those that echo before their first bytes were too high, and none is.

**Test.** `TestTiersUnderOneNameAreNotCountedTooHighOnceAnIDHasComeBack` and `TestTheLateStoppedOfASecondTierUnderOneNameCountsOnce`.

**Cost.** A client with one URL of ours, whose trackers are edited in a later run just before its `stopped`, sends the same. It loses up to its last rise.
