# J11: Witnesses that reach nobody count against honest members

**Found by** the tester of clients' records.

**How it showed.** Behind a firewall, three real downloads became a case, and their seeders got nothing.

**Cause.** As for J10. Also, nothing told a member's silence from a machine's.

**Fix.** A witness's final report says `cut_off` if its machine has had no connection with anybody since the stay began. Such a request is no failure in [the record of proofs](../proof-records.md). A connection that is accepted counts, and one that is refused does not, since a firewall may refuse.

**Cost.** A witness of 0.7.0 does not say it, so its silence still makes misses until it is upgraded. A member with a closed port could make a quiet machine say it too, which is [L28](L28-inventor-chooses-to-be-unasked.md).

**Tests.** `TestAMachineSaysWhetherItHasHadAnyConnection` and `TestNoFaultOfTheTrackersMakesAMiss`. The scenario is `witness-firewall`.
