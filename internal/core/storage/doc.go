// Package storage holds the rules of storage audits, which decide how much of a member's seeding time is verified.
//
// The time is cut into stakes, about one a day. For each stake one torrent is drawn, with a chance in proportion to the
// time that it brought, and a witness asks the member for one piece of it. A pass earns the stake and a fifteenth more.
// So whatever a member does, and whenever it does it, it can expect to earn at most 16/15 of the time
// on the torrents for which it can send a piece.
//
// Time whose draw is yet to be decided is verified in advance, up to a few times what the member
// has lately earned, unless it has lately missed a draw. Later passes pay that advance off before they add anything.
//
// Nothing here touches a member's standing, credit or claimed time.
//
// # Draws and tries
//
// A new member's first draw comes with its first seeding time, and its stakes then double until they reach a day. A
// member that often drops torrents is drawn up to eight times a day.
//
// In each try, a witness dials the member, and the member's next reply names a port that it can call instead. The try
// lasts until two thirds of an interval after that reply, or two minutes if that is more. An endpoint that another
// member also announces is not dialled. The witness asks for a random block of a random piece, whatever the client
// offers, and then for the rest of that piece. If the client stops after that block, the witness fetches the rest
// from another seeder, and the piece's hash shows whether the block was right. Both are credited with the upload, and
// to the other seeder's own audits the witness counts as a leecher. Without another seeder, the next try goes on from
// where this one stopped. Up to 16 tries that make such progress follow at once, and count for nothing.
//
// A draw passes without a try if the same torrent passed within a day, which here is 48 intervals. After a try with
// no connection, no upload slot or no piece that could be checked, the next machine asks for the same piece after
// about 2, 8, 32 and 48 intervals, and then the draw fails. If the member has not seeded the torrent for three days,
// the draw fails if it had met silence, and otherwise lapses. It also lapses if the tracker lacks the piece hashes,
// or if for three days no machine had the member's address family.
//
// A try that its witness never reports counts for nothing, and is made again. A draw also waits out a storm, and any
// other audit of that member and torrent.
package storage
