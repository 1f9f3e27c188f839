// Package judge is the second stage of scoring: pure functions from a member's
// previous record and one finding to a verdict, a credit entry and the next record.
//
// It makes two decisions with different burdens of proof. Credit is an estimate, and
// conviction is a test. Neither feeds the other, except that a conviction stops credit.
//
// This package only selects the version of those rules. A record is judged by version 1
// until its first step under a policy of feature level 2, which converts it. Every step
// records its policy, so replay takes the same way.
//
// # Evidence that cannot convict
//
// Trials by TCP, and those in which the member called, are bets of their own, under the same rules, and count as
// discarded among the bets that convict. At an e-value of 1,000 they can make the member suspect, and at the bar they
// refer it to staff. They stop no credit: its backed bytes are paid, and the rest is held as usual.
//
//   - If a member adds more by the same URL and address before half of its interval is over, the sum is a bet of the
//     kind that refers, as split_claims.
//   - Nine trials in which it announces rises ahead of the witness refer it as hasty_claims.
//   - Nine in which it passes, and adds more in its next regular announce or by another URL or address, open the
//     concern late_claims.
//   - Nine audits in which it claims upload while the witness gets nothing open no_data, if it has never sent a piece
//     and has under a tenth of its claims backed.
//   - If it has shown as little, most of its claims rest on unproved free downloads, and two machines have asked it
//     in vain, that opens unproved_circle.
//
// The nine must come from three machines within a week, and count only while the member is suspect on another ground.
// No enemy can make a client announce early, so the first two rows refer. An enemy or a blocklist can cause the
// others, so they are concerns, which change no standing.
//
// In a drawn isolation, let L be all that the interval's leechers lack. An excess is a claim above 1.05 L + 1 MB if
// the interval was open, and above 0.05 L + 1 MB if it was closed. It multiplies a separate e-value by 3.1 or by 0.1,
// unless one of those leechers was in an earlier bet. This assumes that no leecher is the member's enemy, and that
// its client serves no outside peer because it is shown leechers. Neither is safe, so only staff see the result, with
// the leechers' accounts.
package judge
