package continuous

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	formatVersion = 2
	headName      = "head.json"
	headsFolder   = "heads"
	logFolder     = "log"
	basesFolder   = "bases"
	// segmentsPerFolder keeps a local directory small.
	segmentsPerFolder = 10_000
)

// Head describes a backup as of one segment. Its slices and Base are never changed in place.
type Head struct {
	Version int    `json:"version"`
	Cluster uint64 `json:"cluster,string"`
	Epoch   uint64 `json:"epoch,string"`
	// Recipients is a hash of the public keys, with signedSuffix if the backup is signed.
	Recipients string `json:"recipients"`
	// Writers has each process that has followed, oldest first. Their names rise.
	Writers []Writer `json:"writers"`
	Mark
	// ClosedMs is that of the segment's cluster.Logs. It is the segment's moment, unless the cluster's time has gone back.
	ClosedMs int64 `json:"closed"`
	// ReachedMs is the causal time of the latest entry that the cluster has told of.
	ReachedMs int64 `json:"reached"`
	// SHA256 is the segment's. In a segment's own copy of the head, it is that of the one before.
	SHA256 string     `json:"sha256"`
	Groups []Progress `json:"groups"`
	// Base is the newest, and FirstBase the number of the oldest that is kept.
	Base      *Link  `json:"base"`
	FirstBase uint64 `json:"first_base"`
	// LoggedBytes is the size of the segments since Base.
	LoggedBytes int64 `json:"logged_bytes"`
	// Level is the cluster's, from model.KeptSurroundings on.
	Level model.Level `json:"feature_level,omitempty"`
	// Rotates says that its writer's later heads are under rotatedName.
	Rotates bool `json:"rotates,omitempty"`

	// text is what it was decoded from.
	text []byte
}

// Mark is a segment and its moment, which is when the cluster was asked for it. Moments rise, and none is
// before the causal time of an entry in an earlier segment.
type Mark struct {
	Segment  uint64 `json:"segment"`
	MomentMs int64  `json:"moment"`
}

// Writer names the segments from one on. So two followers never replace each other's.
type Writer struct {
	Name        string `json:"name"`
	FromSegment uint64 `json:"from_segment"`
}

// Position is a group's last entry.
type Position struct {
	Name  string    `json:"name"`
	Group fsm.Group `json:"id"`
	Index uint64    `json:"index"`
	AtMs  int64     `json:"at"`
}

func positionOf(group fsm.Group, last fsm.Stamp) Position {
	return Position{group.String(), group, last.Index, last.AtMs}
}

// Stamp is that of the entry.
func (p *Position) Stamp() fsm.Stamp { return fsm.Stamp{AtMs: p.AtMs, Index: p.Index} }

// Progress says how far a group has been followed.
type Progress struct {
	Position
	// ConfirmedMs is the last moment before which it is known to have acknowledged nothing more.
	ConfirmedMs int64 `json:"confirmed"`
}

// Ref names an object and its contents.
type Ref struct {
	Name   string `json:"name"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// Link refers to a base's manifest.
type Link struct {
	Ref
	Outline
	// End is the last segment of the base's run, if that ended before the next base.
	End *Mark `json:"end,omitempty"`
}

// Outline is what the follower needs of a base, to tell when the next is due.
type Outline struct {
	Number uint64 `json:"number"`
	// FromMs is the first moment that it restores. By then every group's log had been read past all its copying.
	FromMs        int64       `json:"from"`
	Level         model.Level `json:"feature_level"`
	SnapshotBytes int64       `json:"snapshot_bytes"`
}

// Base is a manifest.
type Base struct {
	Outline
	Layout fsm.Layout `json:"layout"`
	// FirstSegment is the first that can have an entry after a snapshot.
	FirstSegment uint64      `json:"first_segment"`
	Groups       []GroupCopy `json:"groups"`
	Previous     *Link       `json:"previous"`
	// End is the last segment of its run, which a reader takes from what follows it.
	End Mark `json:"-"`
}

// GroupCopy is a group in a base.
type GroupCopy struct {
	Position
	Snapshot Ref `json:"snapshot"`
	// History covers every entry up to the snapshot's, oldest first.
	History []HistoryPart `json:"history"`
}

// HistoryPart is what the entries after the previous part, and up to Through, put in a group's archive.
type HistoryPart struct {
	Ref
	Through    uint64 `json:"through"`
	CopiedAtMs int64  `json:"copied_at"`
}

// Copy returns nil if the base lacks the group.
func (b *Base) Copy(group fsm.Group) *GroupCopy {
	if i := slices.IndexFunc(b.Groups, func(c GroupCopy) bool { return c.Group == group }); i >= 0 {
		return &b.Groups[i]
	}
	return nil
}

// Uses reports whether the base refers to an object.
func (b *Base) Uses(name string) bool {
	return slices.ContainsFunc(b.refs(), func(ref Ref) bool { return ref.Name == name })
}

func (b *Base) refs() (refs []Ref) {
	for _, c := range b.Groups {
		refs = append(refs, c.Snapshot)
		for _, part := range c.History {
			refs = append(refs, part.Ref)
		}
	}
	return refs
}

func (h *Head) writer() string { return h.Writers[len(h.Writers)-1].Name }

func (h *Head) hasWriter(name string) bool {
	return slices.ContainsFunc(h.Writers, func(w Writer) bool { return w.Name == name })
}

func (h *Head) segmentName(number uint64) string {
	var writer string
	for _, w := range h.Writers {
		if w.FromSegment <= number {
			writer = w.Name
		}
	}
	return fmt.Sprintf("%s/%06d/%010d-%s.age", logFolder, number/segmentsPerFolder, number, writer)
}

func segmentNumber(name string) (number uint64, isSegment bool) {
	_, err := fmt.Sscanf(name, logFolder+"/%d/%d-", new(uint64), &number)
	return number, err == nil
}

func segmentWriter(name string) string {
	_, writer, _ := strings.Cut(name, "-")
	writer, _, _ = strings.Cut(writer, ".")
	return writer
}

func baseNumber(name string) (number uint64, isOfBase bool) {
	_, err := fmt.Sscanf(name, basesFolder+"/%d-", &number)
	return number, err == nil
}

// confirmedMs is the last moment up to which every group's log is whole.
func (h *Head) confirmedMs() int64 {
	ms := h.MomentMs
	for _, g := range h.Groups {
		ms = min(ms, g.ConfirmedMs)
	}
	return ms
}

// storedMs is the last moment that can be restored with nothing missing, or zero.
func (h *Head) storedMs() int64 {
	switch {
	case h.Base == nil:
		return 0
	case h.Base.End != nil:
		return h.Base.End.MomentMs
	}
	return h.confirmedMs()
}

// FormatMoment writes a moment as --until takes it.
func FormatMoment(ms int64) string {
	return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z07:00")
}
