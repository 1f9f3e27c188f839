# N59: verdicts and pay depend on the order of delivery (also R55; open)

**Found by** the developers of splits, and shown on real processes by the tester of verdicts and credit.

**How it showed.** Two equal clusters of twelve shards got the same announces. The verdicts of 10 to 15 members in 24 differed, and `awarded` by up to 160 MiB.

**Cause.** A verdict spends the member's allowance at once. If that cannot cover all the excused claims of one window, the shard that delivers first gets it.

**No fix was built.** These were weighed.

| option | why not yet |
| --- | --- |
| Judge each claim against the allowance as it was before the window | A member with many torrents could spend it many times over. |
| Give each claim only what its own backed bytes earn | The limit for 30 days is still shared, and the tester's case reaches it. |
| Keep the allowance out of verdicts, and pay it later in a fixed order | Every claim with duplicate blocks would read `insufficient_evidence`. |
| Queue the findings that want the allowance until every shard has delivered their window, or a deadline has passed | This is the one to build. It needs a logged watermark of sealed windows, must keep each torrent's order, and delays those verdicts beside a shard that is down. |

**Test.** `TestKnownBugTheAllowanceGoesToTheFirstFindingDelivered`.
