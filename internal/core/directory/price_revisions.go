package directory

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The site, each member and each torrent know the number of the last edit of their multipliers. An announce takes the highest
// of its three along, and the audit log's edits then tell what its bytes were worth, and would have been without a blunder.

// editTimePrefix is followed by the number of a command with edits, and its row has that command's time.
const editTimePrefix = 't'

type priceRevisions struct {
	site model.PriceRevision
	// sinceMs is the time of the switch to model.PriceRevisions, or zero if the cluster began under it.
	sinceMs int64
}

func (r *priceRevisions) Code(c *codec.Coder) {
	r.site.Code(c)
	codec.Int(c, &r.sinceMs)
}

// revisionOf stops rising after four billion commands with edits. No repricing finds the bytes that are priced from then on.
func revisionOf(editNumber uint64) model.PriceRevision {
	return model.PriceRevision(min(editNumber, math.MaxUint32))
}

func (s *state) priceRevision(member *Member, torrent *Torrent) model.PriceRevision {
	return max(s.revisions.site, member.revision, torrent.revision)
}

// notePrices follows a subject's edits.
func (d *Directory) notePrices(subject Subject, number uint64, edits []Edit) {
	if !d.policy.Follows(model.PriceRevisions) || !slices.ContainsFunc(edits, func(e Edit) bool { return slices.Contains(priceFields, e.Field) }) {
		return
	}
	if subject == (Subject{}) {
		d.revisions.site = revisionOf(number)
	} else if row, known := d.rowOfHash(subject.InfoHash); subject.isTorrent && known {
		d.torrents.at(row).revision = revisionOf(number)
	} else if row, known := d.rowOfID(subject.Member); known {
		d.members.at(row).revision = revisionOf(number)
	}
}

type editTime int64

func (t *editTime) Code(c *codec.Coder) {
	codec.Version(c, "time of edits", 1)
	codec.Int(c, t)
}

// dateEdits follows a command with edits.
func (d *Directory) dateEdits(at fsm.Stamp) {
	if d.policy.Follows(model.PriceRevisions) {
		d.archive.Put(fsm.Key(editTimePrefix, d.log.edits.last), codec.Encode(new(editTime(at.AtMs))))
	}
}

// RenewPriceRevision has all bytes name the latest edit from now on, and so no revision of a period that has passed.
var RenewPriceRevision = fsm.Command(242, func(d *Directory, _ fsm.Stamp, _ *codec.Empty) (codec.Empty, error) {
	d.revisions.site = revisionOf(d.log.edits.last)
	return codec.Empty{}, nil
}).Since(model.Level(model.PriceRevisions))

// Revisions says which bytes can have had a period's mistaken multipliers.
type Revisions struct {
	// Named has the revisions of all those that name one.
	Named model.RevisionRange
	// UnnamedToMs is zero, or the time until which multipliers were set that some bytes do not name.
	UnnamedToMs int64
}

// Code implements codec.Value.
func (r *Revisions) Code(c *codec.Coder) {
	r.Named.Code(c)
	codec.Int(c, &r.UnnamedToMs)
}

// ReadRevisions returns them for a period.
var ReadRevisions = fsm.Query(242, func(d *Directory, period *model.Period) (Revisions, error) {
	before, errBefore := d.editsThrough(period.FromMs - 1)
	through, err := d.editsThrough(period.ToMs)
	return Revisions{model.RevisionRange{From: revisionOf(before + 1), To: revisionOf(through)}, d.revisions.sinceMs}, cmp.Or(errBefore, err)
}).Since(model.Level(model.PriceRevisions))

// editsThrough returns the number of the last command with edits by a time, or zero if that is not dated.
func (d *Directory) editsThrough(atMs int64) (_ uint64, err error) {
	last := d.log.edits.last
	count := sort.Search(int(last), func(after int) bool {
		later := true
		err = cmp.Or(err, fsm.Scan(d.archive, fsm.Key(editTimePrefix, uint64(after)), fsm.Key(editTimePrefix, last), func(_ []byte, t *editTime) bool {
			later = int64(*t) > atMs
			return false
		}))
		return later
	})
	return uint64(count), err
}
