// Package disk holds what every stored format shares: the definition of damage,
// atomic replacement, and checksummed, compressed containers.
//
// # Snapshot files
//
// A snapshot is a quick file (quick.go), or at feature level 1 one zstd frame with a checksum. It
// holds a header and then the machine's bytes. The header gives the group, the log index and the
// archive's mark, which is the last entry that wrote history. The archive is flushed before the
// snapshot is written.
//
// Every file carries a version, and so does each state machine's snapshot and each archive value.
package disk
