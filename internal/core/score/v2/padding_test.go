package v2_test

import (
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const paddedFiles, padding = 800 * mB, 400 * mB

// tradePadded has the seeder claim some bytes in each of 20 swarms, whose one leecher's left falls by the whole size.
func (s *site) tradePadded(padding, claimed, reported int64) {
	for i := range int64(20) {
		sw := s.swarm(paddedFiles+padding, false)
		s.files = append(s.files, directory.File{InfoHash: sw.InfoHash, Size: sw.Size, PieceLength: sw.PieceLength, Padding: padding})
		sw.upload(seeder, i*hour, claimed)
		sw.download(model.MemberID(100+i), i*hour, reported)
	}
	s.play()
}

// libtorrent takes pad files from left and never downloads them.
func TestATorrentsPaddingExcusesNoInflater(t *testing.T) {
	for _, bytes := range []int64{0, padding} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			s := newSite(t)
			s.tradePadded(bytes, paddedFiles+padding, paddedFiles)
			s.wantCredit(seeder, 66, 75) // two thirds are true, and the allowance pays some of what is excused
			s.wantStanding(seeder, judge.Suspect)
		})
	}
}

func TestAPaddedTorrentsHonestSeederStaysGood(t *testing.T) {
	for name, c := range map[string]struct {
		sent, reported int64
		least          float64
	}{
		"its leechers skip the padding":     {paddedFiles, paddedFiles, 100},
		"they download it":                  {paddedFiles + padding, paddedFiles + padding, 100},
		"they report half of what they get": {paddedFiles, paddedFiles / 2, 50},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.tradePadded(padding, c.sent, c.reported)
			s.wantCredit(seeder, c.least, 100)
			s.wantStanding(seeder, judge.Good)
		})
	}
}
