# Restoring a backup of level 2 forfeited held bytes at once

**Found by** the third tester of the operator's tools.

**How it showed.** Held bytes were to expire after 30 s, and had been held for 2 at the backup. It was restored 35 s later. They were forfeited before their leecher could report.

**Cause.** Below level 3 expiry goes by the clock, and at the switch all earlier time passed for served.

**Fix.** A restored cluster [starts at level 3](an-old-backup-is-served-by-old-rules.md). At the switch all earlier time counts as an outage. The tester of the change found the same when expiry was turned on again after a restore, so a restore marks the shard for that.

**Cost.** After the upgrade, nothing expires for one `held_expiry_ms`.

**Test.** `TestTimeBeforeTheSwitchToLevel3ExpiresNothingAfterIt` and `TestExpiryThatIsTurnedOnAfterARestoreSkipsTheLostTime` in `internal/core/pipeline`.
