// Package frame holds what all parts of a torrent shard share: which shard it is, its policy and its clock.
package frame
