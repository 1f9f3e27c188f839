package datadir

import (
	"fmt"
	"io"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/archive"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

const scrubRecordBytesMax = 64

type scrubRecord struct{ finishedAtMs int64 }

func (r *scrubRecord) Code(c *codec.Coder) {
	codec.Version(c, "scrub record", 1)
	codec.Int(c, &r.finishedAtMs)
}

// Scrub reads all history into sink, which sets the pace. Damage fails the Archive.
// A pass that finishes is recorded at the time that now gives.
func (s *Store) Scrub(sink io.Writer, now func() time.Time) error {
	for _, group := range s.dir.Layout.Largest().Groups() {
		history, err := s.Archive.Group(group)
		if err == nil && !history.Complete() {
			err = archive.ErrIncomplete
		}
		if err != nil {
			return fmt.Errorf("%v: %w", group, err)
		}
	}
	if err := s.Archive.Verify(sink); err != nil {
		return err
	}
	return disk.WriteFile(s.dir.Files, s.path("scrubbed"), codec.Encode(&scrubRecord{now().UnixMilli()}))
}

// LastScrub returns when a Scrub last finished, or the Unix epoch if that is not known.
func (s *Store) LastScrub() time.Time {
	var last scrubRecord
	data, err := disk.ReadFile(s.dir.Files, s.path("scrubbed"), scrubRecordBytesMax)
	if err != nil || codec.Decode(data, &last) != nil {
		return time.UnixMilli(0) // which only brings the next pass forward
	}
	return time.UnixMilli(last.finishedAtMs)
}
