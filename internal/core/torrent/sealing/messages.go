package sealing

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// The lists that operations take and return.
type (
	// SealedInputs is Sealed's reply.
	SealedInputs = codec.List[evidence.Inputs, *evidence.Inputs]
	// Chunks is Accept's request.
	Chunks = codec.List[window.Chunk, *window.Chunk]
	// Cursors is Cut's request: what the caller has learnt from member shards.
	// Batches up to a cursor are dropped, unless the outbox is held. A shard
	// without a cursor gets its oldest kept batch.
	Cursors = codec.List[outbox.Cursor, *outbox.Cursor]
	// Deliveries is Cut's reply.
	Deliveries = codec.List[outbox.Delivery, *outbox.Delivery]
	// WindowIDs is Keep's request.
	WindowIDs = codec.List[window.ID, *window.ID]
)

// Backlog is ReadBacklog's reply.
type Backlog struct {
	// Weight sums window.Weight over the windows that can be sealed.
	Weight int64
	// LagMs is how long the oldest window has been ready and not final.
	LagMs int64
}

// Code implements codec.Value.
func (b *Backlog) Code(c *codec.Coder) {
	codec.Int(c, &b.Weight)
	codec.Int(c, &b.LagMs)
}

// DueWindow is a window that can be sealed.
type DueWindow struct {
	window.ID
	// Members, in rising order, are those whose priors the scorer can use.
	Members []model.MemberID
	// EarlierFromMs is score.EarlierFromMs. Unless it is zero, the window is for SealWithEarlier.
	EarlierFromMs int64
	// AwaitsHistory is set from level 4 if it is then not to be sealed without that history.
	AwaitsHistory bool
	// Packs is set from level 6, for all windows of a reply. Those that convert nothing are then for SealPacked.
	Packs bool
}

// Code implements codec.Value. DueWindows codes the other fields, which earlier levels lack.
func (d *DueWindow) Code(c *codec.Coder) {
	d.ID.Code(c)
	codec.Slice(c, &d.Members)
}

// DueWindows is Due's reply.
type DueWindows []DueWindow

// Code implements codec.Value.
func (d *DueWindows) Code(c *codec.Coder) {
	codec.Slice(c, (*[]DueWindow)(d))
	packs := len(*d) > 0 && (*d)[0].Packs
	awaits := packs || slices.ContainsFunc(*d, func(w DueWindow) bool { return w.AwaitsHistory })
	if codec.Tail(c, awaits || slices.ContainsFunc(*d, func(w DueWindow) bool { return w.EarlierFromMs != 0 })) {
		for i := range *d {
			codec.Int(c, &(*d)[i].EarlierFromMs)
		}
	}
	if codec.Tail(c, awaits) {
		for i := range *d {
			codec.Flags(c, &(*d)[i].AwaitsHistory, &(*d)[i].Packs)
		}
	}
}

// SealRequest is Seal's request.
type SealRequest struct {
	Windows []window.ID
	// Priors serves all the windows, in any order. A member without one is neutral.
	Priors []evidence.Prior
}

// Code implements codec.Value.
func (r *SealRequest) Code(c *codec.Coder) {
	codec.Slice(c, &r.Windows)
	codec.Slice(c, &r.Priors)
}

// SealWithEarlierRequest is SealWithEarlier's request.
type SealWithEarlierRequest struct {
	Earlier EarlierDownloads
	SealRequest
}

// Code implements codec.Value.
func (r *SealWithEarlierRequest) Code(c *codec.Coder) {
	r.Earlier.Code(c)
	r.SealRequest.Code(c)
}

// EarlierDownloads has the Inputs.Earlier of some torrents.
type EarlierDownloads map[model.InfoHash]*evidence.EarlierDownloads

// Code implements codec.Value.
func (e *EarlierDownloads) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[model.InfoHash]*evidence.EarlierDownloads)(e), model.InfoHash.Compare,
		func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, codec.Optional[evidence.EarlierDownloads])
}

// Lease is HoldOutbox's request. Sending it again renews it.
type Lease struct {
	ID uint64 // chosen by the holder, so that two backups can overlap
	// ForMs is how long the hold lasts, at most LeaseMsMax. Zero ends it.
	ForMs int64
}

// LeaseMsMax bounds a Lease, so that a backup that dies does not hold for good.
const LeaseMsMax = 10 * 60 * 1000

// Code implements codec.Value.
func (l *Lease) Code(c *codec.Coder) {
	codec.Uint(c, &l.ID)
	codec.Int(c, &l.ForMs)
}

// LeaseReply is HoldOutbox's reply.
type LeaseReply struct {
	// WasHeld says that the lease was in force until this request. A backup that
	// hears false from a renewal or from the end must start again.
	WasHeld bool
}

// Code implements codec.Value.
func (r *LeaseReply) Code(c *codec.Coder) { codec.Bool(c, &r.WasHeld) }

// SealUnauditableRequest is SealUnauditable's request.
type SealUnauditableRequest struct {
	// Unauditable is in the order of the windows.
	Unauditable []model.InfoHash
	SealWithEarlierRequest
}

// Code implements codec.Value.
func (r *SealUnauditableRequest) Code(c *codec.Coder) {
	codec.Slice(c, &r.Unauditable)
	r.SealWithEarlierRequest.Code(c)
}

// Renewal is RenewHold's reply.
type Renewal struct {
	// Held says that the lease was in force, and Index is that of the renewal's entry.
	Held  bool
	Index uint64
}

// Code implements codec.Value.
func (r *Renewal) Code(c *codec.Coder) {
	codec.Bool(c, &r.Held)
	codec.Uint(c, &r.Index)
}
