# A tour cannot be called over IPv6

**Found by** the tester of the clients and connectors.

**How it showed.** In a storm of 139 stock libtorrent clients with dual-stack witnesses, firewalled members on IPv6 were paid 36 and 43% of their claims in two runs, and those on IPv4 91 and 92%.

**Cause.** A session joins in the family that most of its task's members have, and a tour is assigned empty. So every tour was listed by IPv4 alone, and each such booking used up one of the member's eight.

**Fix.** A tour joins a second time with its endpoint in the other family, which earlier levels take for a repeat. From feature level 3 a reply names the endpoint in the family of its announce,
and a member is booked first on a tour that has one of its families. Both groups were then paid in full.

Showing both endpoints to everyone would have members call from addresses that they never announced, where the witness hangs up. Separate tours for each family would need the planner to know the demand for each.

**Cost.** One more event for each tour of a dual-stack machine, and its endpoint in the session.

**Tests.** `TestAMemberIsShownATourInItsOwnAddressFamily` in `internal/core/torrent`, and `TestAMemberCanCallATourOverIPv6` in `internal/witness`.
