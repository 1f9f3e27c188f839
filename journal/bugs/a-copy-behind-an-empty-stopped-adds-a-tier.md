# A copy behind an empty `stopped` passed for a second tier

**Found by** [the last campaign](../last-counting-attempts.md#the-last-campaign), as seed 910050780.

**How it showed.** A deaf partial seed with Transmission 3's peer id lost two runs' bytes, 144 MB of 3,081, at its last `stopped`. Level 2 was exact.

**Cause.** A partial seed starts with `paused`, and an idle one's periodic announces look the same. Three runs before the loss, a copy of one came 3.5 s after it, with that run's empty `stopped` in between.
A repeated start at the same URL is taken for a copy, but anything in between made the record forget the URL. So the copy counted as a second tier's start.
That tier was never heard again, and so seemed to have missed every pause. The last `stopped` was held as if it carried those runs, and no start came to release it.

| option | verdict |
| --- | --- |
| A repeated start under the only name adds no tier | [Tried before](../last-counting-attempts.md#attempts-that-failed). A URL that is added under that name then counts too much. |
| Take no periodic `paused` for a start while the marks are the last run's | Not run. By reading, the copy would still count, since it follows another announce within 5 s. |
| **Keep the start's URL through an empty `stopped`, if the client draws a peer id for each run** | Chosen. A true resume has another peer id. |

**Measured.** We played 336,032 histories from seed 1,010,000,000 with and without the rule: every generated habit, with and without ids and tiers, and 96,000 of Transmission 3 alone. No total changed. So the case is rarer than that.

**Cost.** None that we know of.

**Test.** `TestACopyBehindAnEmptyStoppedIsNoFurtherTier` in `internal/core/torrent`.
