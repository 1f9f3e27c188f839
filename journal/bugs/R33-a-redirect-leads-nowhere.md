# R33: a redirect that leads nowhere

**Found by.** The measurement of [how clients resolve a redirect](../redirects.md).

**How it showed.** libtorrent or aria2 fails for up to three announces, behind a proxy that renames the last segment of the path.

**Cause.** They drop that segment from a bare query, so the node spells it out, and it knows only the renamed one.

**Attempt.** It is open, and nothing new was tried. No relative reference suits such a client, so a fix needs the proxy to send the original path, or a setting that ends redirects.

**Test.** `TestKnownBugARedirectLeadsNowhereBehindAProxyThatRenamesTheLastSegment`.
