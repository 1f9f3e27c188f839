# N767: a case that opened again just after its dismissal was not told

**Found by** the tester of clients and connectors.

**How it showed.** On real processes, a dismissed suspect turned suspect again before the next round. The webhook's last word stayed `case_dismissed`.

**Cause.** No round saw the member in good standing, so the first case's condition never ended.

**Fix.** It is that of [N661](N661-short-conditions-send-no-webhook.md). The shard keeps the end of the first case, and the round that reads it ends the condition. That needs feature level 5.

**Test.** `TestACaseThatOpensAgainJustAfterItsDismissalIsTold`.

**Cost.** The second case is told one round later than others.
