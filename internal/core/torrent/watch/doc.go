// Package watch is a torrent shard's side of the witnesses: their sessions, audits, trials, tours and canaries,
// the storms that they attend, and the surveys from which the planner sends them.
//
// What belongs to one torrent lies in its swarm's window.Buffer. The Watch has what spans the shard.
package watch
