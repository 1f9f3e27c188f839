# R49: possession can be faked (open)

**Found by** the adversarial reviews of the audits.

**How it showed.** A member that forwards the witness's connection to a real seeder passes.

**Cause.** The piece has the right hash, as it has behind an honest member's tunnel.

**No fix.** A plain relay passes on the seeder's peer id, which a witness could compare with the announced one. That was not built: a relay can rewrite those 20 bytes, and some honest clients use another id on the wire.

**Test.** `TestKnownBugAMemberThatRelaysToASeederPassesAStorageAudit`.

**Cost.** None, since nothing changed.
