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
// # Outages, overloads, restores and moves
//
// A leecher can come and go unrecorded in an outage of a sixth of an interval or more, from a restored backup until
// clients have been heard again, and just before a peer was imported. What is unbacked in a period with a claim
// across such a time is held, and is no evidence against anyone. A member's record would thus stay good however
// often it lied in outages. So the allowance pays nothing in a period with a claim across an outage, unless excuses
// cover the gap. It still does after a restore or a move, when another tracker gave new leechers their peers. A
// claim across an outage also bears the gap first if over a fifth of its member's claims is held.
//
// An overload, in which a node keeps refusing announces for as long, counts like a restore, since some leechers still get peers.
// Where only one member was refused, that holds for a gap of up to twice what the others claim.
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
//
// # Backing
//
// What a witness got within its assigned take backs its sender, and so does a closed audit's request plus 16 bytes.
// The part that made no whole piece, or whose audit was never reported, does so only if the sender has sent a good
// piece, and no bad one this week. Otherwise it excuses a gap. So do a bare fall in left, a further copy, corrupt
// pieces, duplicate blocks, what a silent leecher may have taken, and a silent watch's take. A download far beyond
// what its member lacked, or beyond a left that it keeps well, counts against that member.
//
// Every byte of backing keeps its downloader and its terms until one claim uses it, and nobody's download backs its
// own upload. A free download costs nothing, so it waits for a piece of its own torrent, as the swarm's record
// says (package possession). What it then backs depends on its member:
//
//   - If the downloader has lately sent good pieces to two witness machines, it backs uploads.
//   - If the downloader has failed possession audits of two machines since its last good piece, it excuses a gap, and
//     backs uploads once the member sends another.
//   - If the downloader has sent a good piece, it backs at most four copies of each other member's upload.
//   - It does the same if the downloader cannot be asked, because the site has no witnesses or the torrent no file,
//     or if the record calls it unasked and at least half of the newcomers that were asked in this swarm sent a piece.
//   - If the downloader left, was not met by its possession audit, or is still to be asked, it excuses a gap, and
//     backs uploads once the member sends a good piece.
//   - If the downloader has a record that is unavailable, it excuses a gap until the record can be read.
//   - If the downloader sent junk in that audit, or kept the witness waiting for 30 s, it neither backs nor excuses
//     until the member sends a good piece.
//
// An uploader whose record is unavailable is paid only if the totals balance and would not without its claim. The
// rest of it waits for the record.
//
// Uploads and downloads are reported at different times, so claims are summed over an accounting period. Transfers
// that straddle a window's end are split by time, and the period closes once the error of that is under 3%, or at age
// 6. Each claim is first cut to what the other members downloaded while it ran, and uses the oldest of those
// downloads first.
//
// # The score of a claim
//
// Each claim has a hidden grade, which is its true share: 1, 0.62–0.94, 0.38–0.62, 0.16–0.38, 0.03–0.16 or 0. The
// code calls it a level. A member's belief is the probability that each grade is its usual one, and its mean is the
// backed ratio. A newcomer is honest with probability 0.91. An honest member's claim is of another grade once in a
// hundred, and a cheat's is honest 15% of the time.
//
//   - The balance residual is the gap over the scale of an honest one. The noise is a mixture of a tight t (0.8% plus
//     the timing error), a looser one, the excuses, unknown leechers and surpluses.
//   - The witness residual is the log of predicted over received, over 1.3. The log rate while unchoked is t around
//     the swarm's biweight estimate. A period counts as one sample.
//   - The uplink residual is the log rate above the swarm's baseline or the member's proved rate, over the median
//     absolute deviation. Its tails are heavier in a smaller swarm.
//
// The posterior combines these with the belief, by convolution over the sum of false bytes. Three further things
// enter the belief:
//
//   - The swarm effect. Cheats come in groups, so each swarm shifts its members' odds by an amount that is fitted to
//     its gap.
//   - Attendance. A linear discriminant, on Huber estimates, compares how often known cheats and everyone else were
//     in crowds with a large gap.
//   - Steady multiples. An excess in an audit counts once two witness machines have seen one, and most if its
//     multiple repeats. Beside other leechers, a storm's founders among them, only an excess of under half a block
//     counts, and it can hold bytes but is no ground for suspicion. A pass counts for nothing.
//
// Across swarms this is loopy belief propagation: a period takes each belief without its own earlier message, and
// sends back the change. One that holds bytes does so again at growing intervals, until age 256, or 2,048 while it
// waits for a record or a first piece. Trust stops at 5 nats, and shrinks as a member's claims grow. Witness evidence
// is bounded, since blocklists and full slots persist. An excused gap counts only against members that have never
// sent a good piece, because an accomplice can feign the excuse.
//
// # Payment
//
// In a period that balances, a layer needs even odds and a claim_score of at most 1. With a gap, at ages under 4, 24
// and 64, it needs odds of 30, 12 and 5, and a score of at most -0.5, -0.1 and 0.3. An older period needs a score of
// at most 0.9 and odds of 1.3, or less if the gap, apart from convicted members' claims, exceeds the backing. Where
// witnesses can audit, and six or more members outside a storm claim half as much again as was received or can be
// explained, a layer needs odds of 100 until age 16.
//
// An inflater is a member whose audits show a steady multiple: three like ones, seen by two witness machines, or bets
// at an e-value of 1,000. Inflaters and convicted members bear a period's gap first, in proportion to their claims,
// and the allowance does not make that up. So an inflater gets at most what the other claims leave. Its audits go on,
// and two passes in a row of each kind that showed an excess end this rule, for its held bytes too. A storm's
// regression does not use it.
//
// A swarm's first seeder is weighed kindly, since every piece came from it. It must be the only uploader among those
// who came before the first leecher, and where witnesses can audit it must have sent a good piece.
//
// # A storm's payment
//
// A partial proof releases upload of up to four times the bytes that it proves. A leaver is a member with such a
// proof that has left, or has under half of the torrent, when the storm is recorded. No audit can prove more of it.
// From age 4, leavers are paid last, from the downloads that the other believed claims leave, and get none of the
// slack. So a cheat with one piece that leaves gains only where others' real upload goes unpaid, as an inflater's
// does. There it looks like a fast member that left, and is paid like one.
//
// The whole storm is one accounting period. An interval after the calm, one window records its pairs and each
// member's progress. Until then nothing is paid unless the totals balance. If a gap remains among at least 300
// uploaders, these steps replace the score and the usual payment:
//
//  1. Fixed rules. From any announce on, a member sent at most 1.02 times what its neighbours can have fetched, plus
//     0.05 copies and what audits may take, and no faster than its probed line. A first seeder, one of at most 16
//     members who came complete no later than a fifth of an interval after the first download, gets whatever fits.
//     Where witnesses can audit the torrent, it is paid only once it has sent one a good piece, and they ask for that
//     from the storm's start. The same holds for any other seeder that downloaded nothing. A first seeder is bounded
//     by its line unless it is the only one.
//  2. Regression. Within quartiles of the probed rate, the log claim is Huber-regressed on the logs of that rate, the
//     neighbours' downloads, the member's equal share of those, and its own peak download rate. For the unprobed,
//     quartiles of the peak rate and two measures of the upload's shape in time stand in.
//  3. Posterior. The fit alternates 30 times with a posterior over ten inflation factors, from 1 to 1,000. It learns
//     the residuals' density, and a prior for each combination of audits. The odds of lying are lowered until the
//     false bytes fit in the gap.
//  4. Payment. A layer is paid when its member's honesty is eight times likelier than its falsehood. The odds are
//     1,000 until age 4 with witnesses, and 2.5 without probes.
//
// A witness machine's audits are dropped if they accuse far more or fewer members than the median's, and another
// machine's repeated probe then stands in. What one machine alone says can hold bytes but enters no record. Unless it
// breaks its neighbours' bound, a member that has sent a good piece becomes suspect only if each of two machines has
// probed it or seen an excess.
package score
