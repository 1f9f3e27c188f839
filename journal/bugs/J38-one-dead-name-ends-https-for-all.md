# J38. One dead name ends HTTPS for all names

**Found by** the reviewer of the reports, with Pebble as the authority.

**How it showed.** One of two names stopped leading to the cluster, and the certificate expired for both.

**Cause.** An order has all names and fails as a whole, and `suitable` took no certificate that lacked one.

**Fix.** A node takes a certificate for any of its names. An order that fails for a name is repeated without it, if that gains something: there is no certificate, the new one loses no name and is due or adds one, or half of the time from the renewal to the end has passed. Dropping a name at the first failure would end its HTTPS for one dead node behind it. The pause between orders ends at that halfway point. While a name is missing, the order for all is tried again every hour, and the status has its failure.

**Cost.** While the nodes' lists of names differ, a renewal by one with the shorter list replaces the others' certificate too, until a node with the longer one leads.

**Tests.** `TestADeadNameIsLeftOutBeforeTheCertificateExpiresAndTakenBackLater`, against Pebble, and `TestAFailedOrderIsTriedAgainInTimeToLeaveANameOut`.
