package ledger

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Corrected is the sums of a member's corrections. Each only grows, and is part of no other total.
type Corrected struct {
	UploadAdded     int64 `json:"upload_added,omitempty" help:"What corrections have added to the upload that the site pays."`
	UploadRemoved   int64 `json:"upload_removed,omitempty" help:"What they have taken from it."`
	DownloadAdded   int64 `json:"download_added,omitempty" help:"What corrections have added to the download that the site charges."`
	DownloadRemoved int64 `json:"download_removed,omitempty" help:"What they have taken from it."`
}

// Code implements codec.Value.
func (t *Corrected) Code(c *codec.Coder) {
	codec.Int(c, &t.UploadAdded)
	codec.Int(c, &t.UploadRemoved)
	codec.Int(c, &t.DownloadAdded)
	codec.Int(c, &t.DownloadRemoved)
}

// Add counts a correction.
func (t *Corrected) Add(c *Correction) {
	t.UploadAdded, t.UploadRemoved = model.Add(t.UploadAdded, max(0, c.Upload)), model.Add(t.UploadRemoved, max(0, -c.Upload))
	t.DownloadAdded, t.DownloadRemoved = model.Add(t.DownloadAdded, max(0, c.Download)), model.Add(t.DownloadRemoved, max(0, -c.Download))
}

// Correction is what a StepCorrection adds to the site's figures, or takes from them.
type Correction struct {
	Upload, Download int64
	// Repriced is the period whose repricing made it, or zero.
	Repriced model.Period
}

// Code implements codec.Value.
func (r *Correction) Code(c *codec.Coder) {
	codec.Int(c, &r.Upload)
	codec.Int(c, &r.Download)
	r.Repriced.Code(c)
}

// MemberCorrection is a correction to make.
type MemberCorrection struct {
	Member model.MemberID
	Correction
	Actor, Reason string
	// After is the member's sums that a repricing went by.
	After Corrected
}

// Code implements codec.Value.
func (r *MemberCorrection) Code(c *codec.Coder) {
	r.Member.Code(c)
	r.Correction.Code(c)
	codec.String(c, &r.Actor)
	codec.String(c, &r.Reason)
	r.After.Code(c)
}

// FencedCorrection is CorrectOnce's request.
type FencedCorrection = fsm.Ticketed[MemberCorrection, *MemberCorrection]

// CorrectOnce adds a correction to the member's history, and returns the account. ReadEndings knows of it.
var CorrectOnce = fsm.Command(60, func(s *Shard, at fsm.Stamp, r *FencedCorrection) (Account, error) {
	// Corrections commute with everything, so they share a subject that is no member's.
	err := s.decided.Once(at, fsm.Step{Ticket: r.Ticket, Kind: uint8(StepCorrection)}, func() error { return s.correct(at, &r.Request) })
	return s.accounts.get(r.Request.Member), err
}).Since(model.Level4)

// Corrections is a list of corrections to make.
type Corrections = codec.List[MemberCorrection, *MemberCorrection]

// Reprice makes those of the corrections whose members have had no other since they were worked out. So a repeat
// changes nothing. It returns how many members have had a different one.
var Reprice = fsm.Command(61, (*Shard).reprice).Since(model.Level4)

func (s *Shard) reprice(at fsm.Stamp, list *Corrections) (overtaken Count, _ error) {
	for _, r := range *list {
		made := r.After
		made.Add(&r.Correction)
		switch s.accounts.get(r.Member).Corrected {
		case made:
		case r.After:
			if err := s.correct(at, &r); err != nil {
				return overtaken, err
			}
		default:
			overtaken++
		}
	}
	return overtaken, nil
}

func (s *Shard) correct(at fsm.Stamp, r *MemberCorrection) error {
	if err := s.checkOwner(r.Member); err != nil || r.Actor == "" {
		return cmp.Or(err, fsm.Refuse(fsm.Invalid, "a correction needs an actor"))
	}
	account := s.accounts.get(r.Member)
	account.Corrected.Add(&r.Correction)
	s.take(&account, &Step{Kind: StepCorrection, AtMs: at.AtMs, Actor: r.Actor, Reason: r.Reason, Correction: r.Correction})
	s.save(at.AtMs, &account)
	return nil
}

// activePageMax is lower than PageRowsMax, since each member takes a search of its history.
const activePageMax = 100

// ActiveRequest asks for the members whose accounts have changed since the start of a period.
type ActiveRequest struct {
	Period model.Period
	// After is the Row of the last one already read.
	After uint32
}

// Code implements codec.Value.
func (r *ActiveRequest) Code(c *codec.Coder) {
	r.Period.Code(c)
	codec.Uint(c, &r.After)
}

// Priced is bytes of one torrent, and their worth with multipliers.
type Priced struct {
	InfoHash     model.InfoHash
	Bytes, Worth int64
}

func (p *Priced) code(c *codec.Coder) {
	p.InfoHash.Code(c)
	codec.Int(c, &p.Bytes)
	codec.Int(c, &p.Worth)
}

// Active is a member as of one step of its history.
type Active struct {
	Row    uint32
	Member model.MemberID
	// The steps from the start of the period on lie after Since, through Last.
	Since, Last Position
	Corrected   Corrected
	// Withheld is the upload in the period's windows that was judged, and has not been paid. A long list merges windows, and is given whole.
	Withheld []Priced
}

// Code implements codec.Value.
func (a *Active) Code(c *codec.Coder) {
	codec.Uint(c, &a.Row)
	a.Member.Code(c)
	a.Since.Code(c)
	a.Last.Code(c)
	a.Corrected.Code(c)
	codec.SliceOf(c, &a.Withheld, func(c *codec.Coder, p *Priced) { p.code(c) })
}

// WithheldBytes sums Withheld.
func (a *Active) WithheldBytes() (sum int64) {
	for _, p := range a.Withheld {
		sum = model.Add(sum, p.Bytes)
	}
	return sum
}

// ListActive returns a page of them. The list ends with an empty page.
var ListActive = fsm.Query(60, (*Shard).listActive).Since(model.Level4)

func (s *Shard) listActive(r *ActiveRequest) (page codec.List[Active, *Active], err error) {
	for i := int(r.After); i < len(s.accounts.rows) && len(page) < activePageMax && err == nil; i++ {
		if s.accounts.rows[i].changed < uint64(TransfersFrom(r.Period.FromMs)) {
			continue
		}
		var active Active
		active, err = s.activeIn(new(s.accounts.at(&s.accounts.rows[i])), r.Period)
		active.Row = uint32(i + 1)
		page = append(page, active)
	}
	return page, err
}

func (s *Shard) activeIn(account *Account, period model.Period) (active Active, err error) {
	active = Active{Member: account.Member, Last: account.Last, Corrected: account.Corrected, Withheld: s.withheldIn(account.Member, period)}
	active.Since, err = s.placeBefore(account, period.FromMs)
	return active, err
}

func (s *Shard) withheldIn(member model.MemberID, period model.Period) (list []Priced) {
	for _, h := range s.holdsIn(member, period) {
		list = append(list, h.Priced)
	}
	return list
}

func (s *Shard) holdsIn(member model.MemberID, period model.Period) (list Holds) {
	withheld := s.holds[member]
	mayHaveMerged := withheld.count() >= holdsMax/2
	for _, h := range slices.Concat(withheld.held, withheld.lost) {
		if h.bytes > 0 && (mayHaveMerged || h.windowMs >= period.FromMs && h.windowMs <= period.ToMs) {
			list = append(list, Held{Priced{h.hash, h.bytes, h.weighted}, h.windowMs})
		}
	}
	return list
}

// placeBefore returns a place shortly before a member's first step at or after a time.
func (s *Shard) placeBefore(account *Account, atMs int64) (_ Position, err error) {
	n := sort.Search(int(account.Last.Verdicts()), func(n int) (reached bool) {
		err = cmp.Or(err, s.scanHistory(&HistoryRequest{Member: account.Member, After: AfterVerdict(uint32(n))}, func(step *StoredStep) bool {
			reached = step.AtMs >= atMs
			return false
		}))
		return reached
	})
	if n == 0 {
		return 0, err
	}
	return AfterVerdict(uint32(n - 1)), err
}

// TransfersFrom returns a cursor that lies before every transfer at or after a time.
func TransfersFrom(atMs int64) TransferCursor { return TransferCursor(max(atMs, 1)*positionsPerMs - 1) }
