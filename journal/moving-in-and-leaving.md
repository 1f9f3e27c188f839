# Moving in without silent faults, and leaving

## A site that makes no calls

Stock UNIT3D calls no tracker. The reconciler hides that, and each new torrent is unregistered for up to a minute. Reading `config/announce.php` from the torrents' folder would find only that one cause, and not a stale cache, a wrong port or Gazelle's switch.
So the bridge watches the effect: a new torrent or passkey that no call has brought, with no call in 60 passes. It waits one more pass, since a site may call after its commit. The warning goes to the cluster's status too, because nobody reads a bridge's log after the first day.

## Choosing the enforcement

A new cluster convicts. Remembering whether anyone had chosen would be new replicated state, so the move needs a flag instead. The bridge's token lacks `admin`, so `PATCH /v1/settings` takes the stage while the cluster has counted nothing.
A site that moves in through the API is told to choose and is not forced, since that would break programs that follow the last release's manual.

## nginx and a silent machine

With nginx's defaults, a dead machine's share of announces waits 60 s. In the test, three members behind such a proxy lost about every third announce, for the whole 100 s. Those behind the shipped one lost none of about 8,800.

Short timeouts with `max_fails=1` are not enough, by reasoning: the survivors are slow during the election too, so all three can be shut out, and nginx then answers 502. Counting 503 as a failure does the same to a node that sheds load. So a request that fails goes once to a second upstream, which never shuts a node out. In overload that can double the requests that are shed.

## Leaving

The manual had four steps, with members cut off until the last verdict, which is over two hours. Only the table of peers conflicts with the old tracker, since credit adds. So the bridge closes the cluster, writes the last peers, and lets the old tracker start after 15 s, while it goes on paying.

The last uploads have no downloader's announce here, because that goes to the old tracker. Under `hold` they would stay held for good, so the command set `observe` first. It now [releases them](bugs/S12-leaving-pays-last-claims-unchecked.md) in place of that.
The tables stay as a tombstone. If the command dropped them, a service manager would restart the bridge, and that would move the site in again.
