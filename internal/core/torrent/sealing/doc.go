// Package sealing takes a torrent shard's windows from their last claim to their findings, and delivers those.
//
// The Sealer lists the windows that are due, fixes their inputs, accepts the scorer's findings, and cuts the outbox into batches.
package sealing
