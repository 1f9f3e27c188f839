package torrent_test

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/count/oracle"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A total may be too low only if its history has a twin: a history with the same requests, the same tracker ids and
// tickets coming back, and no more bytes than were counted. Package oracle finds it, and checks it against the axioms
// and the habits of real clients. Run a test with -v to read its twins.

// transcript is what a rig's tracker has seen, copies apart.
type transcript struct {
	announces []model.Announce
	requests  []oracle.Request
	issued    map[trackerID]int
}

// note adds a request that echoed one id and was issued another. followed says that its ticket came back.
func (s *transcript) note(a *model.Announce, atMs int64, echoed, issued trackerID, followed bool) {
	q := oracle.Request{AtMs: atMs, Event: a.Event, Uploaded: a.Uploaded, URL: int(a.URL), Echoes: -1, Read: followed, OldPasskey: a.OldPasskey}
	if s.issued == nil {
		s.issued = map[trackerID]int{}
	}
	if i, known := s.issued[echoed]; known && echoed != (trackerID{}) {
		q.Echoes, s.requests[i].Read = i, true
	}
	if _, known := s.issued[issued]; !known {
		s.issued[issued] = len(s.requests)
	}
	s.announces, s.requests = append(s.announces, *a), append(s.requests, q)
}

// histories splits s by client. With both, a request's counter is the sum of its upload and its download.
func (s *transcript) histories(both bool) (all []*oracle.History) {
	var names []model.Announce
	var endpoints []netip.AddrPort
	var ids []model.PeerID
	positions := make([]int, len(s.requests))
	for i, q := range s.requests {
		a := &s.announces[i]
		client := slices.IndexFunc(names, func(o model.Announce) bool {
			return o.PeerID == a.PeerID || string(a.PeerID[:3]) == "-TR" && o.Key == a.Key
		})
		if client < 0 {
			client, names, all = len(all), append(names, *a), append(all, &oracle.History{Prefix: string(a.PeerID[:8])})
		}
		endpoints, ids = append(endpoints, a.Addr), append(ids, a.PeerID)
		q.Endpoint, q.ID = slices.Index(endpoints, a.Addr), slices.Index(ids, a.PeerID)
		if q.Echoes >= 0 {
			q.Echoes = positions[q.Echoes]
		}
		if both {
			q.Uploaded += a.Downloaded
		}
		positions[i], all[client].Requests = len(all[client].Requests), append(all[client].Requests, q)
	}
	return all
}

// twin describes a history with r's requests in which no more has moved than got, which is short of want.
func (r *rig) twin(got, want totals) (text string, found bool) {
	both := got.downloaded < want.downloaded
	most := got.uploaded
	if both {
		most += got.downloaded
	}
	for i, h := range r.heard.histories(both) {
		if h.Real = true; i == 0 {
			most += h.Requests[0].Uploaded // its base
		}
		lateMs := int64(math.MaxInt64)
		if len(h.Requests) > 12 {
			lateMs = usualGraceMs
		}
		w, found := h.Twin(most, lateMs)
		if !found || !h.Allows(w) {
			return "", false
		}
		most, text = most-w.Moved(), text+h.Tell(w)
	}
	return text, true
}

// requireTwin requires that a history in which so many bytes were uploaded counts fewer, and has a twin with those.
// Transmission's must be a course of its announcer.
func requireTwin(t *testing.T, uploaded, counted int64, requests []request) {
	t.Helper()
	r := newRig(t, usualIntervalMs)
	r.requireTwin(r.play(requests, len(requests)-1), totals{uploaded: uploaded}, counted)
	if requests[0].PeerID.IsTransmission() {
		r.requireCourse(requests, counted)
	}
}

// requireTotal requires want, or a twin if the case is named among those that count less.
func (r *rig) requireTotal(name string, got, want totals, less map[string]int64) {
	r.Helper()
	if counted, low := less[name]; low {
		r.Log(name)
		r.requireTwin(got, want, counted)
	} else if got != want {
		r.Errorf("%s: counted %v, want %v", name, got, want)
	}
}

func (r *rig) requireTwin(got, want totals, counted int64) {
	r.Helper()
	if got.uploaded != counted || !want.exceeds(got) {
		r.Errorf("counted %v of %v, where %d of upload is expected", got, want, counted)
	}
	r.requireExactOrTwin(got, want)
}

// requireExactOrTwin requires the bytes of want, or fewer and a twin.
func (r *rig) requireExactOrTwin(got, want totals) {
	r.Helper()
	if got.exceeds(want) {
		r.Errorf("counted %v, which is more than %v", got, want)
	} else if want.exceeds(got) {
		twin, found := r.twin(got, want)
		if !found {
			r.Errorf("counted %v of %v, and no twin was found", got, want)
		}
		r.Logf("counted %v of %v, like this twin:\n%s", got, want, twin)
	}
}
