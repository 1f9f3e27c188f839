# N141: a webhook lost and reordered sound events

**Found by** the tester of the fixes to credentials and limits. No release had it.

**How it showed.** Behind a rate limit that answers 403, 7 of 12 events were given up.

**Cause.** The first fix of N93 tried later events, and took a recovery for proof that the earlier ones were at fault.

**Fix, test and cost.** See [N93](N93-one-event-blocks-a-webhook.md). Later events are no longer sent first.
