// Package possession keeps a swarm's record of each free download's proof, from feature level 7.
//
// A free download costs nothing to invent, so it backs uploads only once its member has sent a witness a good piece of
// that torrent. The record has the bytes, what pieces vouch for, and the requests that got none. The planner asks those
// whom Owing names, and the scorer is given what Seal returns. Neither infers anything from time, audits or reports.
//
// Invariants:
//
//   - A download is a miss only if a sound machine asked for a piece in vain, or if its member gave no chance to ask.
//   - Only a good piece, or the revocation of the only machine that asked, undoes a failed request.
//   - Only a good piece lowers the unproved bytes, and a member is named for as long as one could.
//
// A member gave a chance if it stayed for an interval after it announced enough of the torrent for a piece to prove the
// bytes, with no obstacle in that time: a stop, a request for less, or a round in which Owing found it unaskable. So whatever
// keeps the planner from a member also denies it the chance. The swarm's claims enter as their window is sealed, when
// that is known, so of the announces only a stopped touches a record.
//
// See journal/proof-records.md.
package possession
