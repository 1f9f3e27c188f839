// Package storage holds the rules of storage audits, which decide how much of a member's seeding time is verified.
//
// The time is cut into stakes, about one a day. For each stake one torrent is drawn, with a chance in proportion to the
// time that it brought, and a witness asks the member for one piece of it. A pass earns the stake and a fifteenth more.
// So whatever a member does, and whenever it does it, it can expect to earn at most 16/15 of the time
// on the torrents for which it can send a piece.
//
// Time whose draw is yet to be decided is verified in advance, up to a few times what the member
// has lately earned. Later passes pay that advance off before they add anything.
//
// Nothing here touches a member's standing, credit or claimed time.
package storage
