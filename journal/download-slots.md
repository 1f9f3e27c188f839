# Counting download slots without asking every shard

A new download under a limit asked every torrent shard twice, so one silent shard blocked all such downloads, and each split made that worse. None of the options below was timed.

| option | why |
| --- | --- |
| Take a silent shard to have none | It gives a slot too many. |
| Send every member's counts through the outbox | Sites without limits would pay for it, and the count lags. |
| Record each admitted download in the member's home shard | It misses those from before the limit. Asking all shards once for each member would still block its first download. |
| That record, and a census of each shard once a minute | Chosen. |

The home only narrows down whom to ask. The counts still come from the shards, and the queue of reservations is unchanged. A census speaks for a member only if it began 15 s after the member's limit was set,
which the directory numbers by epochs, so no two machines' clocks are compared. Until then that member asks every shard, as before.

A silent shard now blocks the limited members who have had a download in it within about a minute, and those whose home it is.
On five real nodes with two of twelve shards down, 84 of 120 members with one slot began a download at once, and none was given a second. Before, all would have been told to try again.
One gap is left. A leecher that is unlisted between its node's check and its announce is listed again without the home's knowledge. If a census falls between the two, it goes uncounted until the next.
