package api

import (
	"cmp"
	"maps"
	"strings"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	placesMax     = 16
	placeBytesMax = 256
	// placeKeptMs is how long a place is shown after its follower was last heard.
	placeKeptMs = model.DayMs
)

// places is what followers have told this node of their backups. A sound one would otherwise hide another that has stopped.
type places struct {
	mu     sync.Mutex
	byName map[string]placeReport
}

type placeReport struct{ storedMs, firstHeardAtMs, heardAtMs int64 }

func (p *places) note(name string, storedMs, nowMs int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byName == nil {
		p.byName = map[string]placeReport{}
	}
	p.expire(nowMs)
	name = strings.ToValidUTF8(name[:min(len(name), placeBytesMax)], "")
	if last, known := p.byName[name]; known || name != "" && len(p.byName) < placesMax {
		p.byName[name] = placeReport{cmp.Or(storedMs, last.storedMs), cmp.Or(last.firstHeardAtMs, nowMs), nowMs}
	}
}

func (p *places) expire(nowMs int64) {
	maps.DeleteFunc(p.byName, func(_ string, last placeReport) bool { return nowMs-last.heardAtMs > placeKeptMs })
}

// StoredMs returns the last moment that each place can restore, as far as this node was told. It is 0 without a base.
func (f *Followers) StoredMs(nowMs int64) map[string]int64 {
	return f.places.moments(nowMs, func(last placeReport) int64 { return last.storedMs })
}

// BehindSinceMs is StoredMs for an alert. A place without a base is behind since it was first heard.
func (f *Followers) BehindSinceMs(nowMs int64) map[string]int64 {
	return f.places.moments(nowMs, func(last placeReport) int64 { return cmp.Or(last.storedMs, last.firstHeardAtMs) })
}

func (p *places) moments(nowMs int64, of func(placeReport) int64) map[string]int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expire(nowMs)
	moments := map[string]int64{}
	for name, last := range p.byName {
		moments[name] = of(last)
	}
	return moments
}
