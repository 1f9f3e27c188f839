# R49: possession can be faked (open)

**Found by** the adversarial reviews of the audits.

**How it showed.** A member that forwards the witness's connection to a real seeder passes.

**Cause.** The piece has the right hash, as it has behind an honest member's tunnel.

**An attempt failed.** A plain relay passes on the seeder's peer id, so we compared that with the announced one.
Transmission 3.00, aria2 1.36.0 and rTorrent 0.9.8 use the announced id on the wire. libtorrent 2.0.8 does not, and keeps only its first eight bytes, so comparing whole ids would fail every honest member that runs it.
We therefore built a witness that compares those eight bytes. It refused a plain relay to a seeder with another client. It passed one whose member announces the seeder's prefix, which a cheat is free to choose, and one that rewrites the handshake, which took six lines.
So it costs a cheat nothing, and would fail honest members whose proxy changes the announced id.

**Test.** `TestKnownBugAMemberThatRelaysToASeederPassesAStorageAudit`.

**Cost.** None, since nothing changed.
