# The dry run is silent on the peers that a move harms

**Found by** the tester who compared the product with outside sources, and the tester who followed public reports of other trackers' faults.

**How it showed.** The stock family for agents that begin with `uTorrent` shut uTorrent for Mac out (J47). Addresses from the parameter `ipv6` were dropped (J48). With the site's own nginx, announces stayed with PHP (J46).

**Cause.** The dry run reviewed settings, and never the live peers. A family without a pattern for the peer id was narrowed to its example. The advice for nginx overlooked an exact location.

**Fix.** For every site the dry run counts the live peers that would be refused, by client, and those with two addresses, and gives the remedy. A family that goes by the agent also allows the well-known clients that its pattern matches, and one with no pattern at all allows every client. The advice says to delete the exact location.

**Cost.** The parameters `ipv4` and `ipv6` are still ignored, since anyone could name another's address. Allowing every client for such a family would have ended the list on every stock site.

**Tests.** `TestTheDryRunSaysWhatBecomesOfLivePeers` and `TestAFamilysPrefixAllowsEveryPeerIDThatItsPatternDoes`. The advice for nginx is a comment, and was checked with real nginx by the tester's script only.
