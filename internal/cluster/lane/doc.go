// Package lane shares the link to a peer among three kinds of traffic, in order of priority.
//
//  1. Heartbeats, votes, probes, reads, commands other than announces, and the entries that a
//     majority needs are sent at once.
//  2. Announces go through a Window, which gives way to a queue of 150 ms.
//  3. Entries that nobody waits for go through a Budget, which gives way to a queue of 40 ms.
//
// The lanes share one connection. Reordering what waits in this machine would not pass a queue in a
// switch, so the lower lanes wait before they are sent, and keep every queue on the way short. LEDBAT
// (RFC 6817) yields to other traffic in the same manner. A peer needs to know nothing of this.
package lane
