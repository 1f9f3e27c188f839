// Package bridge makes a cluster the tracker of a site that was written for another one.
// It uses only the public API and the site's MySQL or MariaDB database. What differs
// between sites is behind the interface Site.
//
// Every bridge takes the site's calls (calls.go). One holds the lease (lease.go), and does these side by side:
//
//   - It makes the calls, its own and the standbys' (forward.go), which change the tracker at once.
//     For a site that makes none, it follows the site's hints and its newest torrents (hints.go).
//   - The reconciler (reconcile.go) makes the tracker agree with the site's tables, since
//     sites drop calls that fail. A recent call outranks the row that it is about (notes.go),
//     because sites call before they commit.
//   - The confirmer (addresses.go) tells the tracker which addresses are members' own.
//   - The exporter (export.go) writes peers and credit to the site's tables. Each page is
//     written in one transaction with its cursor, so it takes effect exactly once, whatever is killed.
//
// Each term begins with a check that the cluster and the database are those that the tables continue (continuity.go).
// Before the move a bridge may only watch (watch.go), and in the end it lets the site leave (leave.go).
//
// A removal that is too small to need approval waits five seconds for a second look, and is left if one of its rows
// has come back by then. A bridge misses only the personal freeleeches and featured torrents that it has seen since
// it started. The freeleech tokens of a removed member or torrent last three more days, for the clients' last
// announces.
//
// Figures for a torrent that the site's table lacks wait in lanternhold_refused, until a pass has found the tables in
// order. A column that you have added without a default gets its type's zero. The bridge waits at most 10 s for a
// lock, and the database frees the locks of one that has been silent for 15 s. The bridge gives up a connection
// that the database has been silent on for as long, unless its statement still runs (watchdog.go).
package bridge
