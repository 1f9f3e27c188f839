# Any caller can fill the take of another member's audit

**Found by** the tester of witnesses and conviction, as a lead.

**How it showed.** A third member called the witness of a possession audit and served its one piece, so the audited member had nothing left to prove.

**Cause.** A session took calls by TCP from any address.

**Fix.** An audit of one member takes calls only from the addresses in its task. A task that lists none, because the member announced port 0, still takes any.

**Cost.** None: an observation from another address was never matched to the member.

**Tests.** `TestAnAuditOfOneMemberTakesNoCallFromElsewhere` in `internal/witness`.
