package torrent_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// downloadByDate is charged download, by the minute in which it was priced.
type downloadByDate map[int64]int64

func (d downloadByDate) expect(r *rig, bytes int64) { d[r.nowMs-r.nowMs%60_000] += bytes }

func (d downloadByDate) collect(r *rig) {
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			if usage.Downloaded > 0 {
				d[usage.PricedAtMs] += usage.Downloaded
			}
		}
	}
}

func TestDownloadIsDatedByTheAnnounceThatFirstReportedIt(t *testing.T) {
	for seed := range uint64(50) {
		r, a, random := newRig(t, usualIntervalMs), launch(1, 1, 1), rand.New(rand.NewPCG(seed, 5))
		a.Left, a.NoRedirect = terms.Size, true
		r.echo(a)
		want, got := downloadByDate{}, downloadByDate{}
		for step := range 12 {
			r.pass(usualIntervalMs)
			rise := 1 + random.Int64N(1000)
			mayRestart := a.Event == model.EventNone && step < 11 && a.Downloaded > 2*rise
			if a.Event = model.EventNone; mayRestart && random.IntN(3) == 0 {
				a.Event, a.Downloaded, a.Echo = model.EventStarted, 0, model.Receipt{}
			}
			a.Downloaded, a.Uploaded, a.Left = a.Downloaded+rise, a.Downloaded+rise, a.Left-rise
			a.Terms.DownPercent = []model.Percent{100, 300}[random.IntN(2)]
			r.echo(a)
			want.expect(r, rise)
			r.restart()
			got.collect(r)
		}
		if !maps.Equal(got, want) {
			t.Errorf("seed %d: the bytes by minute are %v, and not %v", seed, got, want)
		}
	}
}

func TestAnImportedPeersDownloadElsewhereIsDatedByItsAnnounce(t *testing.T) {
	for _, client := range importedClients {
		r, row := newSiteRig(t), peerOf(1, 1)
		copy(row.PeerID[:], client)
		r.importPeers(saying(row, 0, 0, 1000, 20_000))
		a := r.admit(saying(row, 0, 0, 9000, 12_000), 0)
		a.Addr = addrOf(7)
		r.pass(usualIntervalMs / 3)
		r.follow(a)
		r.pass(usualIntervalMs / 3)
		a.Downloaded, a.Left = 9100, 11_900
		r.follow(a)
		want, got := downloadByDate{}, downloadByDate{}
		want.expect(r.rig, 100)
		for range 6 {
			r.restart()
			r.pass(usualIntervalMs)
			r.finalize()
			got.collect(r.rig)
		}
		if !maps.Equal(got, want) {
			t.Errorf("%s: the bytes by minute are %v, and not %v", client, got, want)
		}
	}
}
