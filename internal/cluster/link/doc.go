// Package link connects a node to its peers over mutually authenticated TLS.
//
// Each pair of nodes shares one connection, on which each side writes whatever
// has queued as one batch. Messages arrive in order or not at all; nothing is
// kept for a peer that is down. Bulk transfers open connections of their own.
//
// Both ends of a connection have the same feature level, and a node has a link to at most
// one of the processes that claim to be another. See admission.go, and introduction.go for a node without a roster.
// In probe.go nodes check that each can dial the others.
//
// # Limits
//
// Each limit is followed by what happens past it.
//
//   - One message: 64 MiB; dropped.
//   - Waiting to be sent to one peer: 32 MiB; dropped, and sent again.
//   - Received and not yet handled: 64 MiB; peers are not read.
//   - Silence on a link: 2 s; closed, and dialled again.
//   - A dial, a handshake: 1.5 s, 5 s; given up.
//   - Unfinished handshakes: 256; new connections are closed.
//   - A transfer without progress: 30 s; ended, and tried again.
//   - Requests waiting for the replication loop: 65,536 for announces, 131,072 for others, 128 MiB;
//     "try again".
package link
