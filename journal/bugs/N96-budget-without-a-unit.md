# N96: a memory budget without a unit meant bytes

**Found by** the tester who followed public reports.

**How it showed.** With `memory_budget = 4096`, a ready node served no new peer.

**Cause.** A TOML integer skips `UnmarshalText`.

**Fix.** A bare number is refused for the budget, the window and the interval. The same search found that a byte order mark hid the first block of a certificate, key or identity file, and those are now read.

**Test.** The table of bad settings in `node/config`, and `TestFilesWithAByteOrderMarkAreRead`.

**Cost.** A budget in bare bytes, which was never documented, must be given a unit.
