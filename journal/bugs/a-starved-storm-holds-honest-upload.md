# A storm on one starved core holds honest upload (open)

**Found by** the developer of credit, who saw 59 to 88% paid and one suspect among 520 honest members.

**How it showed.** We played that storm of 500 light peers with its cluster and eight witness machines on one core. In the five worst runs the peers moved about 2 GB, and no total that we compared differed from what was announced.
The uploads exceeded the reported downloads by 8 to 16%. After 40 s, 63 to 91% was paid and up to eleven members were suspect. A minute later it was 81 to 92%, which is 94 to 101% of the reported downloads, and up to two were suspect.
With a core to itself the storm was paid in full. Stopped half-way it was paid 98%, and killed half-way over 99%.

**Cause.** The low figures were read while the storm's bytes still waited. The rest is upload that no leecher reported. Most likely the starved peers hung up on blocks that their senders had counted, which we did not trace.
A build that logged the storm's regression showed that it accused nobody, so the suspects come from the ordinary score of a swarm with a large gap.

**Fix.** None. It is the case of [unseen leechers](K24-unseen-leechers.md): an inflater sends the same announces.

**Test.** `TestKnownBugUnseenLeechersMakeAnHonestSeederSuspect` in `internal/core/score/v2` is expected to fail.
