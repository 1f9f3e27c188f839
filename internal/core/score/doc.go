// Package score is the first stage of scoring: a pure function from one sealed
// window's recorded inputs to one finding per member. It only selects the version
// of the scorer that the window was sealed for.
//
// docs/method.md explains the method and its terms. The sections below give the scorer's rules for special cases.
// An age is the longer of the window and the announce interval.
//
// # Late backing
//
//   - If a claim is larger than the gap only because other uploaders report after the window, the period stays open
//     for them, and meanwhile pays only what they cannot take.
//   - Late downloads go back to the periods that they overlap, and a surplus covers a gap up to 12 ages away.
//   - What a witness took is kept for its sender for six days.
//   - Late backing is paid at the multiplier of the bytes that it backs, and passes over claims that ended before
//     its download began.
//   - A late claim that finds no backing is weighed with the earlier periods in its span, if they have downloads
//     that no plausible claim needs.
//   - A claim that comes with stopped or completed may use any unclaimed download since its client started, because
//     some clients send their counters only then.
//   - While a leecher is overdue, as when its announces are refused, all that it lacks explains held bytes. That
//     pays nothing, but nobody is suspected for those bytes. Its late download then explains them until a window
//     has entered it. A late claim is also explained up to its member's own download, since earlier claims may have
//     taken the downloads that would back it.
//
// # Outages, restores and moves
//
// A leecher can come and go unrecorded in an outage of a sixth of an interval or more, from a restored backup until
// clients have been heard again, and just before a peer was imported. What is unbacked in a period with a claim
// across such a time is held, and is no evidence against anyone. A member's record would thus stay good however
// often it lied in outages. So the allowance pays nothing in a period with a claim across an outage, unless excuses
// cover the gap. It still does after a restore or a move, when another tracker gave new leechers their peers. A
// claim across an outage also bears the gap first if over a fifth of its member's claims is held.
//
// # Who bears a gap
//
// Two kinds of claim need odds of only 1.5, and share any shortfall evenly. They are the smallest, up to 2% of the
// backing together, and those of members with a record or a good piece when an excused gap is under a quarter of
// the backing. Where audits have had good pieces from most senders, the rest get only what those leave.
//
// Where witnesses can audit the torrent, a member with no good piece, no charged download in the swarm and no good
// record gets only what the others' claims leave of the downloads. A good piece on any torrent releases the rest.
//
//   - What they leave may be a late seeder's, so the member gets none if it claims over 1.3 times as much, or if
//     its other claims are a faker's. A faker's unpaid claim is not among the others'.
//   - Beside other uploaders, a claim of less than twice the timing error bears that error. It does so until age 12
//     if the member's record is better than a newcomer's, and otherwise for good.
//   - Beside other uploaders, it also waits for its period to close, unless it is 30% of the downloads and the next
//     rule covers its member.
//   - An honest seeder may leave before a witness comes. So at age 12 the claim is paid like any other, unless
//     witnesses have twice asked the member for a piece in vain, on any torrents, or it has had four storage draws
//     and passed none, or other evidence gives it a chance of over 5% of being a faker. That wait makes nobody
//     suspect, and starts again when witnesses have been away for two intervals.
//   - The slack is for waste. So if the gap is three quarters to four thirds of such claims, and has no excuse,
//     they wait on for a piece.
//
// Upload that a member claims while it announces the whole size as left bears a gap first, unless the member has
// sent a good piece or reported a download. The other claims are weighed against the rest of the gap. In a storm
// the same holds from age 4 for the surplus of any member with no good piece, if members with a good piece claim
// most of the bytes.
//
// # Rivals
//
// A false claim can fit the downloads of a sender that has yet to report. So each window records the listed peers
// that have not announced since its end. A member with no good piece and no good record waits for such a rival, if
// downloads ran after the rival was last heard. Where witnesses cannot audit, only a rival that has been silent
// since the downloads began counts.
//
// The wait makes nobody suspect, and its held bytes have the member asked for a piece. It ends with that piece, or
// when the rival announces or leaves the lists, which takes two windows at most at the default interval. At short
// intervals it also ends at age 12, or 4 without witnesses. If the rival reports bytes that its own period cannot
// back, both claims are weighed together, and the time in which nobody downloaded does not count toward its speed.
// Where they tie, both stay held until only one of the members has sent a piece.
//
// # Storms
//
// A newcomer is paired with 11 members, each the less connected of two drawn at random, and lists show only these
// neighbours. A leecher that gains under 1% in a tenth of an interval gets two more. The interval is cut to a sixth
// while a member or a neighbour downloads, or while it awaits its audits. The storm is calm once its downloads fall
// under a tenth of their peak, or after 24 intervals. Members then get a probe, in up to three attempts, and
// finished ones a closed audit, the largest claims first. A probe that cannot explain the claim is repeated, and so
// is any probe of a claim of eight copies or more. Plain lists return eight intervals later.
//
// A held surplus is released by a whole proof within 2,048 ages, for which serving audits ask after the storm. From
// age 4 a piece of any torrent will do, if the whole gap is the upload of members with no piece and no download. A
// storm keeps the rules of the feature level at which it began.
package score
