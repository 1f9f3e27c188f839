# R90: a front-end node can misstate addresses

**Found by** the developers, who documented it. The part in which a client chose its own address is [N75](N75-a-client-chooses-its-address.md).

**How it shows.** A node takes the address that a front-end node or a listed proxy names.

**Cause.** The client's connection ends there, and BitTorrent clients sign nothing. So a false address arrives as the same bytes as a true one, and the passkey passes in the clear.

**No promise is broken.** The manual says both of whoever controls such a machine, and `front-end revoke` ends its access.

**Test.** `TestKnownBugAFrontEndNodeCanMisstateAnAddress` in `internal/frontend/uplink`. `TestAFrontEndNodeThatMisstatesAnAddressSendsWhatAnHonestOneDoes` plays both histories through a real link.

**Cost.** None, since nothing was changed.
