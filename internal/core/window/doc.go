// Package window gathers one torrent's claims and witness evidence into
// windows, says when each can be sealed, and keeps the finalized ones.
//
// A window is open, then due, then sealed, then final. It is due once its
// counterparties have had time to announce, and can be sealed when every
// expected witness report is in, or at its deadline. Sealing fixes an
// evidence.Inputs; accepting the result moves those inputs to the History.
// A torrent's windows go through this one at a time, oldest first, and those in
// which nothing happened are skipped.
//
// # Timing
//
// A torrent's windows go through this in order, since each is given the scorer state that the last one left.
// So one that is due can stand behind an earlier one that waits for its deadline. The reported lag
// counts from the end of that wait.
//
// All torrents' windows fall due at the same moment. A shard's leader weighs what is due, and spreads
// the work evenly over 6.5 s from that moment, or half a window if that is shorter. While announces
// fill the cores it takes up to 25 s, or three fifths of a window, and judging up to 10 s more. A small backlog
// takes less, and one that is already late is not paced. While it keeps pace it takes about 100 small
// windows at a time, and otherwise 256.
//
// # Claims
//
// A claim is the rise of one peer's counters, or the change in its left, since its previous announce.
// The claims of a peer that announces early are merged until they span 7/8 of an interval, so a
// window's size follows the number of peers and not their impatience. The inputs also hold the claims
// that arrived after the window, and the leechers not heard since.
//
// # Witness reports
//
// A session (a "stay" in the API) is one witness's time in one swarm. An assignment, a join or a
// report opens it, whichever is logged first, and a final report ends it. A gap is a part of a session
// that no report covers.
//
//   - Reports arrive out of order, before their join, or twice: They are put in place by their
//     numbers and periods. A repeat changes nothing. A skipped number is a gap even if no time is.
//   - The witness has had several sessions: A report goes to the one that it fits best. Sessions that it
//     could also be of share their debts (see shareDebts). A witness avoids that by naming each stay.
//   - A join equals that of a session that nobody assigned: It renews the wait for that session. Unless it names its
//     stay, it opens another if that one had ended. It does nothing if its sender has left, or if it comes with that session's report (see rejoin.go).
//   - The earliest report of a session has a seq above 1: An earlier report is missing. The exceptions
//     continue the numbers of the witness's last session, and leave no time for another (see numbersOn).
//   - The witness's clock may be wrong: A gap ends when the report after it was logged. It begins at the
//     session's opening or, if that was an assignment, as early as the clock's error allows (see gaps).
//   - Logged time stands still, or is a little behind: A gap includes the millisecond of that arrival, and
//     up to 2 s more of the period that its stamps name.
//   - A gap overlaps the window, or the span of a claim in it, however old: The window waits until its
//     deadline. The verdicts that the gap touches are insufficient_evidence, and never guilty.
//   - A report arrives after its window was sealed: It goes to a later window. One older than the
//     horizon is ignored.
//   - A witness is silent for as long as the deadline: A log entry closes its session, and the time
//     until then is a gap. A newer report reopens it.
//   - Nobody assigned the session: It is waited for and weighed, but it is never listed and backs no
//     credit.
//   - The witness's host is revoked: Its sessions are dropped, and their reports are no longer
//     expected.
//
// Each peer observation is matched to a member when its report is logged: by address and port, or by address
// alone if the witness did not learn the port. One that fits several members, or none, counts as a
// stranger's. Other witnesses are left out. So recorded inputs name members by id, and hold no
// address, peer id or passkey.
//
// A session can have 1,024 gaps. A report that would make another is refused with status 409, and can
// be sent again once one is filled.
//
// A torrent with 60,000 members who all upload, 40% of them inflating, reached 18 MiB of inputs after
// 20 windows. Only the shard's leader can hand out a window above 62 MiB, so replay then needs that
// node among its URLs. One seal carries the priors of all the window's members, up to 15 MiB or about
// 300,000 of them. What further members' records could decide is held until a later window has them.
// Those with a conviction, a pardon or a failed possession audit are the last to be left out.
//
// # What is kept
//
// A record leaves out the scorer state that the torrent's previous window left, since scoring that window
// gives them again. So a window is replayed from the start of its run: 48 windows within one UTC day,
// which by default is the day. A state above 1 MiB is stored every sixth window. A window that is kept
// for good keeps the earlier ones of its run, and a window that replays differently makes the rest of
// its run differ too.
//
// # Hosts that owe reports
//
// A host that keeps owing reports could shield a cheat, so it is refused new sessions with status
// 409 and flagged for staff. That happens on one torrent once 16 of its windows were sealed without
// the host's reports, until the host has owed none there for 48 intervals. It happens on a whole
// shard once 64 of the host's recent sessions, and more than half, went silent. A host may also
// have only 2,048 open sessions in a shard, and 8,192 recent ones that nobody assigned. The other
// events of a refused request are recorded.
//
// Such a host's open sessions are still waited for, each until it has left 16 windows without reports
// itself, or its host 64. It is then ended, and its reports about later times are refused with status 409, so that no window
// is sealed on some of a session's reports without waiting for the rest. Until the host's 64th window it may still send its final one.
package window
