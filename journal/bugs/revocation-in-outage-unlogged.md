# A revocation during an outage lifted bans that nothing named

**Found by** the tester of the API's changes.

**How it showed.** With a member shard down it answered 200 and listed nobody. That shard's members were later unbanned and paid, with no entry in the audit log.

**Cause.** The fix for F74 let the revocation go on from a partial preview.

**Fix.** It answers 503 while a member shard is down. Its preview may still be partial.

**Cost.** A machine cannot be revoked during such an outage. Retiring it ends its token at once.

**Test.** `TestStaffAndAutomaticBansGoOnWithoutOneShard` in `internal/api`.
