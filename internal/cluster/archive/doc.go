// Package archive keeps every group's fsm.Archive in one Pebble database.
//
// The Raft log is the archive's write-ahead log, so Pebble's own is off. Each
// group's writes are committed in log order, a whole number of entries at a
// time, with a mark: the last entry that wrote. Pebble flushes commits in
// order, so after a crash a group's archive is exactly as it was at its mark,
// and entries up to the mark are skipped when the log is applied again.
//
// A group's committed writes wait in its own buffer, which reads search too. They pass to Pebble sorted and
// in one batch, once they are many or the group takes a snapshot. No table holds two groups' keys.
//
// Every key ends with the entry that wrote it, and every range delete is
// journalled. A replica can therefore be sent just what happened after its own
// mark, and the sender reads only the blocks that hold such keys.
//
// Machines only write while they apply, so a replica can go on without its older
// history. That is a gap, which Group.Require opens and Group.Fill closes.
//
// # Format
//
// Beside the buffers, up to 64 MiB of memtables may wait for a slow disk. Past that, this node's machines wait, and if the
// directory is among them the node says "try again". A key is
//
//		group (4 bytes) | section | body | inverted index of the entry that wrote it (8 bytes)
//
//	  - 1, mark: none; the mark, and then the entry up to which history is missing, if it is.
//	  - 2, journal: entry and count; a range that was deleted.
//	  - 3, data: the machine's key, escaped; the machine's value.
//
// A replica that needs a snapshot gives its mark, and is sent only the deletes and keys after it.
// If those are many, it makes tables of them itself.
//
// # Compact history
//
// Version 2 of the archive's values packs a member's verdicts and credit entries eight to a key, and
// stores a recorded window without the scorer state that the one before it left. Feature level 2 always
// writes it. At level 1, lanternhold policy set --compact-history turns it on for good. Both versions
// are always read.
package archive
