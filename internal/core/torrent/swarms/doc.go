// Package swarms holds a torrent shard's swarms and their records. It alone knows how those lie in memory and in a snapshot.
//
// It has no rules: other packages decide what a record says, read it with Swarm.At and change it with Swarm.Edit.
package swarms
