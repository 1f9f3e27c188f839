package account

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/frame"
)

// Teller counts and prices the announces of a shard, and keeps the terms that outlast an account.
type Teller struct {
	*frame.Frame
	outbox *outbox.Outbox

	SpentTokens SpentTokens
	// BackedUpPercents and deferred are what a restore leaves, up to feature level 5.
	BackedUpPercents map[frame.Subject]model.Percent // of the downloads that were unfinished in the backup
	deferred         deferredCharges
	extraSteps       extraSteps

	counting proof.Scratch
}

// NewTeller returns an empty Teller, which must be connected.
func NewTeller() Teller { return Teller{SpentTokens: SpentTokens{}} }

// Connect gives it what it works with.
func (s *Teller) Connect(f *frame.Frame, out *outbox.Outbox) { s.Frame, s.outbox = f, out }

// Client is what counting and pricing know of the sender of an announce, besides its account.
type Client struct {
	// First says that its record is new. earlier is then the member's record that was heard last.
	First    bool
	Earlier  EarlierPeer
	Legacy   proof.Legacy
	Relaunch Relaunch
	// FinishedInLostTime says that a first announce shows a download whose end only a lost cluster has heard.
	FinishedInLostTime bool
	// OtherSwarmAtMs is set if a hybrid's other swarm counts the announce. It is when that issued its tracker id.
	OtherSwarmAtMs int64
	Record         Record
	// Size is the torrent's.
	Size int64
	// Successors, if it is unlisted, are its member's listed peers at the endpoint of the announce.
	Successors []Successor
}

// Record is what a client's record said before the announce.
type Record struct {
	ID model.PeerID
	// CurrentAtMs is when its counters were last known to be current.
	HeardAtMs, CurrentAtMs int64
	Listed, Snatched       bool
	// Displaced says that another record has replaced it, or that it has come back from the cold log.
	Displaced bool
	// Superseded says that it has been heard under a later authority than the announce's.
	Superseded bool
	// OnlyImported says that it has not announced here, and hidden that its row has no address either.
	OnlyImported, Hidden bool
}

// Successor is a peer that may be the next launch of an unlisted client.
type Successor struct {
	// StartedMs is no earlier than the start of its run.
	StartedMs int64
	// SameRole says that it has the role which the announce asks for.
	SameRole bool
}

// CodeTokens codes the spent tokens.
func (s *Teller) CodeTokens(c *codec.Coder) {
	codec.MapFunc(c, (*map[frame.Subject]spentToken)(&s.SpentTokens), frame.Subject.Compare,
		func(c *codec.Coder, key *frame.Subject) { key.CodeSubject(c) }, func(c *codec.Coder, t *spentToken) { t.code(c) })
}

// Sections lists its state from feature level 4 on.
func (s *Teller) Sections() []codec.Section {
	return []codec.Section{
		{Number: 1, Empty: len(s.deferred) == 0, Code: s.deferred.Code},
		{Number: 222, Empty: len(s.extraSteps) == 0, Code: s.extraSteps.Code},
	}
}

// KeepOwn drops what belongs to other shards' torrents, and changes nothing in place.
func (s *Teller) KeepOwn() {
	s.SpentTokens, s.deferred = frame.KeptKeys(s.SpentTokens, s.OwnsSubject), frame.KeptKeys(s.deferred, s.OwnsSubject)
	s.BackedUpPercents = frame.KeptKeys(s.BackedUpPercents, s.OwnsSubject)
}

// ExpireTokens reports whether the directory has yet to hear of a spent token.
func (s *Teller) ExpireTokens() (waiting bool) { return s.SpentTokens.expire(s.Frame) }

// HasDeferred reports whether SettleCharges has something to return.
func (s *Teller) HasDeferred() bool { return len(s.deferred) > 0 }

// EarlierPeer is what a member's other record says of the download that a new one goes on with.
type EarlierPeer struct {
	Exists, Snatched bool
	Left             int64
	// Interrupted says that a download ended without a word at the new peer's endpoint.
	Interrupted bool
	// MayHaveStopped says that a restore may have lost that word, so that the member may as well have got the rest elsewhere.
	MayHaveStopped bool
}
