// Package backup copies a serving cluster to one file, checks such a file, and
// founds a new cluster from it.
//
// Shards cannot be stopped at one instant, so a backup is made consistent by
// its order. First every torrent shard is told to keep the batches that it
// delivers, in its archive. Then come the member shards, the torrent shards, and the directory.
// So whatever a member shard's copy lacks is still in an outbox's copy, and
// whatever it has is refused by its cursor when the outbox offers it again.
// The directory is also copied before any shard, for the multipliers of the downloads that end meanwhile.
// Archives are copied afterwards, each up to its snapshot's entry, with nothing held.
//
// # The file
//
// It is a zip file. manifest.json gives the format version, the cluster id, the time, the shard counts
// and each shard's last entry. Each group has GROUP.snapshot.zst and GROUP.history.zst, which are zstd
// frames with checksums. From feature level 7, what a torrent shard wrote while it was held is in GROUP.held.zst,
// and what staff did to a member shard after its copy is in GROUP.acts.zst.
// Any other entry is passed over, such as the padding that a node sends while it works.
// Version 3 adds the feature level, and is
// written from level 2 on, so earlier releases refuse it. Versions 1 and 2 are still read.
package backup
