package downloads

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score/v2/bymember"
)

// BackUnreported enters so many bytes of a download that canaries saw. They count toward its member's copies.
func (s *State) BackUnreported(in *evidence.Inputs, u *evidence.Unreported, bytes int64) Download {
	t, download := torrentOf(in), Download{Member: u.Member, Period: u.Period}
	d := bymember.Find(s.Active, u.Member)
	if d == nil {
		s.Retired = bymember.Insert(s.Retired, []model.MemberID{u.Member})
		d = &Downloader{Copies: *bymember.Find(s.Retired, u.Member)}
	}
	t.back(d, &download, bytes, u.DownPercent)
	d.Arrived, d.Day = max(d.Arrived, d.Backed), in.Window.ToMs/model.DayMs
	d.NextBytes = max(0, d.NextBytes-bytes)
	if retired := bymember.Find(s.Retired, u.Member); retired != nil {
		*retired = d.Copies
	}
	return download
}
