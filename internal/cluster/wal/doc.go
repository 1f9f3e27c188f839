// Package wal is the Raft log that all of a node's groups share.
//
// The log is a run of checksummed frames in recycled segment files. One frame
// holds the records of many groups and costs two syncs, its own and the watermark's. It is read
// whole at a start. Live entries stay in memory until the Host releases them, and are then read
// back from their files; see Excerpt. The package starts no goroutine
// and reads no clock, so a simulator can run it and crash it.
//
// # Format
//
// Segments hold 16 MiB. The log takes up to three times its live entries of the last minutes, plus about seven segments.
//
// A frame is one write and one sync, and holds the records of any number of groups. Frames start at
// multiples of 32 bytes.
//
//   - offset 0: CRC-32C of the rest of the frame, seeded with the store id.
//   - offset 4: length of the payload.
//   - offset 8: write counter, one more than the previous frame's.
//   - offset 16: the oldest segment still needed.
//   - offset 24: the previous frame's checksum.
//   - offset 28: version.
//   - offset 32: records: group, state, what to discard, entries.
//
// A start reads no segment before the oldest that the last frame needs.
//
// Segments are reused, and old frames are told apart by their lower counters. A bad frame with a good
// one after it is damage. The last frame is followed by its parity, which restores any one sector of it.
//
// The file named watermark has the counter of the last frame that was synced. A log that ends before
// that frame is damaged. A bad frame after it was torn, and is dropped.
package wal
