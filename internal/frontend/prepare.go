package frontend

import (
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/frontend/fetch"
	"github.com/lanternhold/lanternhold/internal/frontend/port"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
)

// prepare parses requests that serve is about to get, and prefetches their rows of the directory.
func (s *Server) prepare(batch []*port.Exchange) {
	for _, x := range batch {
		if r, reused := x.Scratch.(*request); reused {
			fetch.Value(r)
		}
	}
	lookups := make([]directory.Lookup, 0, port.PreparedMax)
	for _, x := range batch {
		r := s.parse(x)
		if r.prepared = true; r.malformed == nil && r.target.Action == query.ActionAnnounce && !x.Surplus {
			lookups = append(lookups, directory.LookupOf(&r.target.Passkey, &r.announce.InfoHash))
		}
	}
	if len(lookups) > 1 {
		s.directory.Prefetch(lookups)
	}
}

// parsed returns an exchange's request, which it parses unless prepare has.
func (s *Server) parsed(x *port.Exchange) *request {
	if r, reused := x.Scratch.(*request); reused && r.prepared {
		r.prepared = false
		return r
	}
	return s.parse(x)
}

// parse leaves out a scrape's hashes, since it is charged first.
func (s *Server) parse(x *port.Exchange) *request {
	r, reused := x.Scratch.(*request)
	if !reused || r.server != s {
		r = newRequest(s)
		x.Scratch = r
	}
	r.exchange = x
	r.announce.InfoHash, r.announce.Event, r.announce.Uploaded = model.InfoHash{}, model.EventNone, 0 // for noteEnd, if they cannot be parsed
	if r.target, r.malformed = query.ParseTarget(x.Target); r.malformed != nil || r.target.Action != query.ActionAnnounce {
		return r
	}
	r.compact, r.malformed = query.Announce(r.target.Query, x.From, &r.announce)
	r.announce.URL = query.URL(x.Host, x.Target)
	if r.noteReturned(); r.malformed == nil {
		r.malformed = query.UserAgent(x.UserAgent, &r.announce)
	}
	return r
}
