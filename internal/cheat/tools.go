package cheat

import "github.com/lanternhold/lanternhold/internal/core/model"

// Tool is a program that a member runs to gain ratio.
type Tool struct {
	Lie Lie
	// Fakes is set if it holds no data and only announces. Otherwise it is a proxy in
	// front of a real client.
	Fakes bool
	// Listens is set if a faker answers the handshake, and then chokes everyone.
	Listens bool
	// edit changes an announce in any way but the rise of its upload.
	edit func(a *model.Announce, size int64, memory *Memory)
}

// Edit makes a real announce, which already has the invented upload, into the tool's.
func (t *Tool) Edit(a *model.Announce, size int64, memory *Memory) {
	if t.edit != nil {
		t.edit(a, size, memory)
	}
}

// Tools has each tool by the role that truth files give its users. The public ones are
// at their defaults, or at their manual's example where they have none.
var Tools = map[string]*Tool{
	"faker-unreachable-constant": {Lie: Steady(Always), Fakes: true},
	"faker-unreachable-shown":    {Lie: Steady(WithLeechers), Fakes: true},
	"faker-choking-constant":     {Lie: Steady(Always), Fakes: true, Listens: true},
	"faker-choking-shown":        {Lie: Steady(WithLeechers), Fakes: true, Listens: true},
	"faker-proxy":                {Lie: Inflate(3)},
	"proxy-rounding":             {Lie: rounding},
	"proxy-late":                 {Lie: late},

	"crowd-proxy":    {Lie: ratioGhost},
	"faker-weighted": {Lie: joal, Fakes: true},
	"faker-latching": {Lie: ratioMaster, Fakes: true, Listens: true, edit: ratioMasterDownload},
	"ratio-spoof":    {Lie: ratioSpoof, Fakes: true, edit: ratioSpoofCounters},
}

const blockBytes = 16 << 10

// rounding triples the upload, in whole blocks only.
func rounding(s *Span) int64 { return Inflate(3)(s) / blockBytes * blockBytes }

// late triples the upload, but adds each excess to the following announce.
func late(s *Span) (invented int64) {
	invented, s.Memory.owed = s.Memory.owed, Inflate(3)(s)
	return invented
}

// ratioGhost claims 5 to 9 times the upload and up to 5% of the download, but only if
// the last reply counted five leechers.
func ratioGhost(s *Span) int64 {
	if s.Leechers < 5 {
		return 0
	}
	return s.Uploaded*s.between(400, 800)/100 + s.Downloaded*s.between(0, 50)/1000
}

// joal shares 30 to 170 kB/s among its torrents, by the leechers' number and squared share.
func joal(s *Span) int64 {
	weight := func(c Counts) float64 {
		share := float64(c.Leechers) / float64(max(1, c.Leechers+c.Seeders))
		return share * share * float64(c.Leechers)
	}
	total := 0.0
	for counts := range s.Library {
		total += weight(counts)
	}
	if total == 0 {
		return 0
	}
	return int64(float64(s.between(30, 170)*s.Ms) * weight(s.Counts) / total)
}

// ratioMaster pretends to download at 35 kB/s and to upload at 65 kB/s on each torrent.
// It stops uploading there for good once a reply counts no leecher.
func ratioMaster(s *Span) int64 {
	m := s.Memory
	m.Downloaded = min(s.Size, m.Downloaded+35*s.Ms)
	m.stopped = m.stopped || s.Ms > 0 && s.Leechers == 0
	if m.stopped {
		return 0
	}
	return 65 * s.Ms
}

func ratioMasterDownload(a *model.Announce, size int64, m *Memory) {
	a.Downloaded, a.Left = m.Downloaded, size-m.Downloaded
}

// ratioSpoof pretends to upload at 1 MiB/s and to download at 100 KiB/s, whatever the
// tracker says. It adds one to nine pieces to each, and rounds the upload to blocks.
func ratioSpoof(s *Span) int64 {
	if s.Ms == 0 {
		return 0
	}
	s.Memory.Downloaded += 100<<10*s.Ms/1000 + s.between(1, 10)*s.PieceLength
	return (1<<20*s.Ms/1000 + s.between(1, 10)*s.PieceLength) / blockBytes * blockBytes
}

// ratioSpoofCounters begins with 90% downloaded and 1 GiB uploaded, and says "started"
// in every announce but the last.
func ratioSpoofCounters(a *model.Announce, size int64, m *Memory) {
	a.Uploaded += 1 << 30
	a.Downloaded = min(size, size/10*9+m.Downloaded)
	a.Left = size - a.Downloaded
	if a.Event != model.EventStopped {
		a.Event = model.EventStarted
	}
}
