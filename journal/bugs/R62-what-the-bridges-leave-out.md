# R62: the bridges leave some of a site's data out

**Found by** the developers, who documented it.

**No promise is broken.** [The bridge's page](../../docs/bridge.md) states each difference: Gazelle's `corrupt` and token callback, UNIT3D's `unregistered_info_hashes`, donors' factors and estimated seed time, a ban that leaves the account enabled, download that waits for upload's verdict, and corrections that name no torrent.
Writing those would be features. The one that punished members was [N83](N83-donor-loses-immunity.md).

`TestAGhostLeechersChargeReachesTheSite` follows a charge and its refund into both sites' tables, and `TestABanAndAPardonReachTheSite` a pardon.
