# N33: magnet link outlasts a token

**Found by.** The tester of real clients.

**How it showed.** After a magnet link had spent a token, a second download of 4 MiB was charged nothing.

**Cause.** The token covers all that was lacking, and Transmission announces a magnet link with a huge `left`.

**Fix.** Under the rule `TermsOfFirstReport`, what a download lacks is at most the torrent's size, and an impossible `left` is ignored where the size is unknown. What remains of a spent token's cover serves only late requests of its own download. A later download is known by its `seq`, its echo, its ticket or its new peer id, or else by going on after the grace.

A first version moved the cover past each later download's bytes for every client. A deaf Transmission's `completed` then passed for a late request and was free, so without an order the cover now ends.

**Cost.** A deaf client's request of the first download that arrives after the second has begun is charged.

**Test.** `TestATokenCoversOnlyTheDownloadThatSpentIt`.
