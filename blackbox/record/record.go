// Package record describes what the clients of a cluster sent and got back.
// The workload writes a Record and the checks read it, so a run can be judged
// again, and a check can be tested on a record that was doctored.
package record

import "time"

// Time is Unix microseconds on the clients' machine.
type Time int64

var epoch = time.Now()

// Now follows the monotonic clock, so that the order of a record is the real one.
func Now() Time { return Time(epoch.UnixMicro()).Add(time.Since(epoch)) }

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns how much later t is than u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

// Millis is the time as the product writes it.
func (t Time) Millis() int64 { return int64(t) / 1000 }

// String gives the time of day, for comparison with the nodes' logs.
func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// Span runs from before a request was sent until after its answer came.
type Span struct{ From, To Time }

// Length is the time that the span took.
func (s Span) Length() time.Duration { return s.To.Sub(s.From) }

// Outcome is how one request ended.
type Outcome uint8

// The outcomes. Only Served says whether the request took effect.
const (
	Served      Outcome = iota // acknowledged, or read
	TryAgain                   // a well-formed 503
	Wrong                      // any other answer; see Surprise
	Unreachable                // nothing listened
	Broken                     // the connection ended without an answer
	TimedOut                   // no answer within the client's timeout
	HungUp                     // the client left without reading the answer
	Unsent                     // too many requests to that node were waiting
)

// NoTorrent marks an attempt that is not an announce.
const NoTorrent = -1

// Attempt is one request to one node. An announce of the open loop is timed from when it was due.
type Attempt struct {
	Span
	// Connected is when the connection was made, which for a kept one is long before. It is 0 if none was.
	Connected Time
	Torrent   int32
	Node      uint8
	Outcome   Outcome
	// Ticketed marks a request that follows a redirect.
	Ticketed bool
}

// Claim is a rise of a peer's counters that must count exactly once. Its span
// runs from its first sending until its acknowledgement, and To is 0 if none came.
type Claim struct {
	Span
	Member, Torrent      int32
	Uploaded, Downloaded int64
	// Unproven marks one that the manuals allow to count in part, or not at all.
	Unproven bool
}

// Totals are a member's running totals.
type Totals struct {
	Claimed    int64 `json:"claimed"`
	Credited   int64 `json:"credited"`
	Held       int64 `json:"held"`
	Forfeited  int64 `json:"forfeited"`
	Downloaded int64 `json:"downloaded"`
}

// Source says how totals were read.
type Source uint8

// The sources. Final reads are made last, once every deadline has passed.
const (
	Polled Source = iota
	Feed
	Final
)

// Read is one sight of a member's totals.
type Read struct {
	Span
	Totals
	Member int32
	Node   uint8
	Source Source
	Delay
}

// Delay is what a reply said about the announces that it may lack.
type Delay struct {
	// Stated is set if the cluster had the feature level from which a late reply has to say so.
	Stated, Delayed bool
	// Through is the reply's complete_through, if it had one.
	Through Time
}

// The kinds of verdict that the checks tell apart.
const (
	Insufficient = "insufficient_evidence"
	Guilty       = "guilty"
)

// Verdict is a final verdict. Digest covers every byte of it as it was served.
type Verdict struct {
	N           int
	Torrent     int32
	WindowStart Time
	Kind        string
	Claimed     int64
	Digest      uint32
}

// Page is one read of a member's verdicts after the number After.
type Page struct {
	Span
	Member   int32
	Node     uint8
	After    int
	Verdicts []Verdict
}

// Statement is one reading of a member's whole credit history, page by page through any nodes.
type Statement struct {
	Span
	Member              int32
	Credited, Forfeited int64
	// Decisions is how many of the entries are bans and pardons.
	Decisions int
	// Digests has one for each entry, of every byte as it was served.
	Digests []uint32
}

// Trial is one swarm with one witness, in which Member claimed upload.
type Trial struct {
	Member, Torrent int32
	// Joined ends before the claim was sent.
	Joined Span
	// JoinRetried is set if an unnamed join was sent more than once, which a silent stay under a reused peer id does too.
	JoinRetried bool
	// Claimed covers the claim and the download that backs it. In a swarm with other claims it begins with the session.
	Claimed Span
	// Reported covers the reports that complete the witness's session, from their first sending until their acknowledgement.
	Reported Span
	// Shared is set if Member makes other claims in the swarm, so that only the verdict of Claimed's window is the trial's.
	Shared bool
	// Cheat is set if the member did not send what it claimed.
	Cheat bool
	// Witness names the witness's habit, and ClockError is how far its clock is ahead.
	Witness    string
	ClockError time.Duration
	// Level1 is set if the trial began before the cluster had feature level 2, and BelowLevel3 if before level 3.
	Level1, BelowLevel3 bool
}

// Role is what an audited member does.
type Role string

// The roles.
const (
	Honest   Role = "honest"
	Framed   Role = "framed"   // is honest, and two machines take more than they report
	Inflates Role = "inflates" // claims a steady multiple of what it sends
	Robbed   Role = "robbed"   // a thief inflates under its passkey, while it is active too
)

// Audited is a member that gets closed audits. A cheat's Standing and Referral are those that decided its case.
type Audited struct {
	Member             int32
	Role               Role
	Standing, Referral string
}

// Standing is one read of an audited member. Judged is what its verdicts until then add up to.
type Standing struct {
	Span
	Member             int32
	Standing, Referral string
	Judged             int64
}

// Convicted reports whether the member was.
func (s Standing) Convicted() bool { return s.Standing == "convicted" }

// Audit is a closed audit that a witness carried out.
type Audit struct {
	At       Time
	Member   int32
	Machine  int
	Took     int64
	Reported bool
}

// Balance is what a member is paid and charged.
type Balance struct{ Awarded, Charged int64 }

// Payment is a member's last balance in the ledger, and in a bridged site's tables. Read is set if both answered.
type Payment struct {
	Member       int32
	Ledger, Site Balance
	Read         bool
}

// Repair is what some node's status said of Node.
type Repair struct {
	At      Time
	Node    int
	Problem string
}

// Decision withdraws a member's access or gives it back. Its span runs from its first
// sending until its first acknowledgement. Each member's decisions follow one another.
type Decision struct {
	Span
	Member int32
	Blocks bool
	// InHistory is set for a ban or pardon, which is a credit entry. A site's disabling is none.
	InHistory bool
}

// Edit is one read of a member's settings, which one client alone writes, each time under a new idempotency key.
type Edit struct {
	At     Time
	Member int32
	// After describes the request that was last acknowledged, which may be a late attempt at an old write.
	After string
	// Want is what the newest write set.
	Want, Got Settings
}

// Settings are the fields of a member that an Edit follows.
type Settings struct {
	Name        string `json:"name"`
	DownPercent int    `json:"down_percent"`
}

// Speeder is the standing of a member whose claim of an impossible speed has been judged, and not yet pardoned.
type Speeder struct {
	At       Time
	Member   int32
	Standing string
}

// Access is an announce, by a member about whom there are decisions, that was acknowledged or refused for good.
type Access struct {
	Span
	Member  int32
	Node    uint8
	Refused bool
}

// Snatch is a completed download, retried until acknowledged, or a scrape that saw Count of them.
type Snatch struct {
	Span
	Torrent int32
	Scrape  bool
	Count   int
}

// Replay is the result of `lanternhold replay --all` through one node.
type Replay struct {
	Span
	Windows, Verdicts, Differences int
	Error                          string
}

// Surprise is an answer that no fault excuses, such as a final refusal of a known passkey.
type Surprise struct {
	At   Time
	Node uint8
	Text string
}

// Record is one run.
type Record struct {
	Window, Interval time.Duration
	// Members is how many the cluster had before the load.
	Members int
	// HasAudits, HasSite and HasEdits say whether the run had closed audits, a bridge, and editors of members.
	HasAudits, HasSite, HasEdits bool
	// Switch, unless it is zero, has the switch to feature level 4 within it, and follows a conviction.
	Switch Span
	// Standings has each audited cheat's in order, until its case is decided at that level.
	Standings []Standing
	// Load is when the open loop ran.
	Load Span
	// Probes is how many torrents, from number 0, were announced to at short and even steps.
	Probes     int
	Attempts   []Attempt
	Claims     []Claim
	Reads      []Read
	Pages      []Page
	Statements []Statement
	Trials     []Trial
	Audited    []Audited
	Audits     []Audit
	Payments   []Payment
	Repairs    []Repair
	Decisions  []Decision
	Accesses   []Access
	Edits      []Edit
	Speeders   []Speeder
	Snatches   []Snatch
	Replays    []Replay
	Surprises  []Surprise
	// Readiness has the requests for /readyz, where Served means ready. They are not among the Attempts.
	Readiness []Attempt
}

// Due is how long after its start a window may first be finalized.
func (r *Record) Due() time.Duration { return r.Window + r.Interval*11/10 + r.Interval/6 }

// Deadline is how long a due window waits for reports, and a silent witness is waited for.
func (r *Record) Deadline() time.Duration { return 2 * max(r.Window, r.Interval) }
