package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A shard keeps what each preview has shown of its members, and a release pays from those pages and nothing else. So
// whoever qualifies after the preview is not paid, whatever the cause.

const (
	// ReleaseValidMs is how long after its preview a release can be made or completed.
	ReleaseValidMs = model.DayMs
	// PreviewBytesMax bounds the pages of all previews in a shard. An item takes about 32 bytes.
	PreviewBytesMax = 16 << 20
	// previewsMax bounds their number. Past either bound, the oldest whose release has not begun are forgotten.
	previewsMax = 10_000
)

var errNoPreview = fsm.Refuse(fsm.Conflict, "the preview is over a day old, or later ones have taken its room; make a new one")

// ReleaseID names a preview, and all attempts at its release.
type ReleaseID uint64

// Code implements codec.Value.
func (id *ReleaseID) Code(c *codec.Coder) { codec.Uint(c, id) }

// Releasables is one page of a preview.
type Releasables = codec.List[Releasable, *Releasable]

type keptPreview struct {
	id       ReleaseID
	heldByMs int64
	ReleaseProgress
	// pages are those from ReleaseProgress.Next on that have arrived, each as encoded Releasables.
	pages      [][]byte
	lastMember model.MemberID
}

func (p *keptPreview) Code(c *codec.Coder) {
	p.id.Code(c)
	codec.Int(c, &p.heldByMs)
	p.ReleaseProgress.Code(c)
	codec.SliceOf(c, &p.pages, codec.Bytes)
	p.lastMember.Code(c)
}

func sizeOfPages(pages [][]byte) (bytes int) {
	for _, page := range pages {
		bytes += len(page)
	}
	return bytes
}

// releaseTable has the oldest preview first.
type releaseTable []keptPreview

func (t *releaseTable) Code(c *codec.Coder) { codec.Slice(c, (*[]keptPreview)(t)) }

func (t releaseTable) find(id ReleaseID) *keptPreview {
	if i := slices.IndexFunc(t, func(p keptPreview) bool { return p.id == id }); i >= 0 {
		return &t[i]
	}
	return nil
}

// whole returns a preview all of whose pages have arrived.
func (t releaseTable) whole(id ReleaseID) (*keptPreview, error) {
	if p := t.find(id); p != nil && p.Next+len(p.pages) == p.Pages {
		return p, nil
	}
	return nil, errNoPreview
}

func (t *releaseTable) expire(atMs int64) {
	for len(*t) > 0 && atMs-(*t)[0].heldByMs > ReleaseValidMs {
		*t = slices.Delete(*t, 0, 1)
	}
}

// makeRoom forgets previews until one has room for more bytes, or reports that it cannot and changes nothing.
func (t *releaseTable) makeRoom(id ReleaseID, bytes int) bool {
	mayGo := func(p *keptPreview) bool { return p.Next == 0 && p.id != id }
	count, pinnedCount, pinnedBytes := 1, 1, bytes
	for i := range *t {
		p := &(*t)[i]
		size, other := sizeOfPages(p.pages), 1
		if p.id == id {
			other = 0
		}
		if count, bytes = count+other, bytes+size; !mayGo(p) {
			pinnedCount, pinnedBytes = pinnedCount+other, pinnedBytes+size
		}
	}
	if pinnedCount > previewsMax || pinnedBytes > PreviewBytesMax {
		return false
	}
	*t = slices.DeleteFunc(*t, func(p keptPreview) bool {
		goes := (count > previewsMax || bytes > PreviewBytesMax) && mayGo(&p)
		if goes {
			count, bytes = count-1, bytes-sizeOfPages(p.pages)
		}
		return goes
	})
	return true
}

// PreviewPart is some pages of a preview, from one on.
type PreviewPart struct {
	ID       ReleaseID
	HeldByMs int64
	// Count is the number of the preview's pages in this shard.
	From, Count int
	// Pages are encoded Releasables.
	Pages [][]byte
}

// Code implements codec.Value.
func (p *PreviewPart) Code(c *codec.Coder) {
	p.ID.Code(c)
	codec.Int(c, &p.HeldByMs)
	codec.Int(c, &p.From)
	codec.Int(c, &p.Count)
	codec.SliceOf(c, &p.Pages, codec.Bytes)
}

// KeepPreview takes a preview's parts in order. One that it has had already changes nothing.
var KeepPreview = fsm.Command(161, func(s *Shard, at fsm.Stamp, part *PreviewPart) (done codec.Empty, _ error) {
	kept, arrived := s.releases.find(part.ID), 0
	if kept != nil {
		arrived = kept.Next + len(kept.pages)
	}
	switch {
	case part.From > arrived || part.From < 0 || at.AtMs-part.HeldByMs > ReleaseValidMs:
		return done, errNoPreview
	case part.From < arrived:
		return done, nil
	case !s.releases.makeRoom(part.ID, sizeOfPages(part.Pages)):
		return done, fsm.Refuse(fsm.Conflict, "a member shard keeps %d MiB of previews and %d releases a day, and has no room for this one; "+
			"choose fewer torrents or members, or complete the releases that were cut short", PreviewBytesMax>>20, previewsMax)
	case kept == nil:
		s.releases = append(s.releases, keptPreview{id: part.ID, heldByMs: part.HeldByMs, ReleaseProgress: ReleaseProgress{Pages: part.Count}})
	}
	kept = s.releases.find(part.ID) // making room may have moved it
	kept.pages = append(kept.pages, part.Pages...)
	return done, nil
}).Since(model.Level(model.StaffReleases))

// ReleaseStep is how far a release has come, and what its preview showed on the next page.
type ReleaseStep struct {
	ReleaseProgress
	Shown Releasables
}

// Code implements codec.Value.
func (r *ReleaseStep) Code(c *codec.Coder) {
	r.ReleaseProgress.Code(c)
	r.Shown.Code(c)
}

// ReadRelease returns the next step of one.
var ReadRelease = fsm.Query(163, func(s *Shard, id *ReleaseID) (step ReleaseStep, _ error) {
	kept, err := s.releases.whole(*id)
	if err != nil {
		return step, err
	}
	if step.ReleaseProgress = kept.ReleaseProgress; !step.Done() {
		err = codec.Decode(kept.pages[0], &step.Shown)
	}
	return step, err
}).Since(model.Level(model.StaffReleases))
