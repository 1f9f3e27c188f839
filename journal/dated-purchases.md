# A grant says when its token was bought

**Problem.** A Gazelle token that the site has and the tracker lacks was either never granted, or is spent and its row not yet ended. The bridge told them apart by waiting 5 s for the feed, and by leaving out tokens whose call was recent. A call that took over 5 s, or the pass that ends a restore's move, could still grant a spent token again ([N762](bugs/N762-N763-a-pass-grants-a-spent-token-again.md)).

**What the site does.** In OPSnet's Gazelle at 28e4996ae, `app/Download.php` begins a transaction, calls `add_token`, and only then writes the row with `Time = now()`. It rolls back if the call fails. The row's key is the member and the torrent, and it is reused for a later purchase.

| option | result |
|---|---|
| A call and a pass both name the row's id | Impossible. There is no id, and no row when the call is made. |
| A pass labels the called token with the row's time, as an opaque name | By reading, a token that is spent before its label has none, and a pass that crosses a second purchase gives that the first one's name. |
| A pass sends the row's time as `bought_at`, and the directory keeps when each pair last spent a token | Chosen. A call stays undated, since the site makes it once. |

The directory ignores a grant that was bought before that spending. A dated grant of a token that it still has keeps that token's number, since a shard may already have spent it. The bridge rounds the time down and takes off the database's lead. So an error can only drop a token that was bought within seconds of the last one's end, and whose call was lost too.

**Results.** With the directory's check taken out, the three tests of a pass beside a slow feed or a slow call fail. With it they pass, and a pass no longer waits 5 to 13 s for the feed. The look at `lanternhold_refused` stays, since a restored directory may not know of a spending whose snatch the database refuses.

**Cost.** The directory keeps about 35 bytes of snapshot for each token that was spent in the last 30 days, which is Gazelle's default life of a token. Below feature level 6 a dated grant is skipped, so only calls grant then. A token that was spent below that level, and whose row no bridge has ended, can be granted again until the pass after the feed is written.

## The site's cache

Gazelle caches a member's tokens for an hour, and only Ocelot's callback drops that. The bridge now makes the callback after its commit, from a table, so a crash loses none. It names a torrent that does not exist, since the real one would also end a token that was bought since. No table holds the site's address, so it needs `--site-url`, as Ocelot needs `site_host`. The callback was tested against a stand-in, and Gazelle's PHP was only read.
