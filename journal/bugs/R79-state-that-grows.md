# R79: some state grows for good

**Found by** the developers, who documented it.

**No promise is broken,** by a reading of the manual against these limits. Nothing was changed.

- A row for each idempotency key is what the promise that no key is forgotten takes. [Bounded state cannot keep it](K64-half-closed-write.md).
- The manual gives the 36 bytes for each rise of a total by torrent, and that feature is off by default.
- Forgetting a pair's free copies would pay them again.
- No rate is promised for the feed's scattered pairs, and no time for a pardon.

Verdicts are kept for good too, the manual asks for about 1 GB of disk a day, and `DiskFilling` warns before it runs out.

**Cost.** None, since nothing was changed.
