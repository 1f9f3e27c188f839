# History in a transfer is stored before its checksum

**Found by** reading, in [the work on a returning node](../a-returning-node.md).

**How it showed.** Only in a test. With one bit of a key flipped in the packed stream, the transfer failed at its end, the next one succeeded, and the receiver had 1,001 rows of 1,000 for good.

**Cause.** A receiver stores each page as it comes, and the stream's one checksum is at its end. TLS guards the way, and not the memory of either node.

**Fix.** From feature level 7, what a node packs for another's archive goes in records of up to 256 KiB that each end with a CRC-32C. The receiver passes on no byte of one before it has checked that. Staging the stream on the disk was not built: it needs room for the history, and unpacking it again would be as unchecked.

**Cost.** One more copy and checksum of transferred history on each side. It was not timed.

**Test.** `TestABitThatFlipsInATransferIsNeverStored` in `internal/cluster/transfer`.
