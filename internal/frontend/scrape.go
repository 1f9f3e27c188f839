package frontend

import (
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/frontend/reply"
)

// scrapesInFlightMax is how many scrapes may wait for the cluster. They have a gate
// of their own, so that they never take an announce's place.
const scrapesInFlightMax = 2048

func (r *request) startScrape() {
	s := r.server
	if time.Now().After(r.lastCallBy()) {
		r.tryAgain(outcomeUnavailable)
		return
	}
	var admitted bool
	r.ticket, admitted = s.scrapes.Enter(s.layout.TorrentGroup(r.announce.InfoHash), &r.announce)
	if !admitted {
		r.tryAgain(outcomeShed)
		return
	}
	go func() {
		var files []reply.File
		var err error
		served := s.limits.InTurn(r.announce.Member, len(r.hashes), r.lastCallBy(), func() {
			files, err = fsm.Steady(s.layout, func() ([]reply.File, error) { return s.scrape(r.hashes) })
		})
		s.scrapes.Leave(r.ticket)
		if !served {
			r.tryAgain(outcomeShed)
			return
		}
		if err != nil {
			r.refuse(err)
			return
		}
		r.exchange.Body = reply.Scrape(r.exchange.Body, files)
		r.finish(outcomeOK, http.StatusOK)
	}()
}

// scrape asks all the shards at once, and leaves out unregistered torrents.
func (s *Server) scrape(hashes torrent.Hashes) ([]reply.File, error) {
	byShard := map[fsm.Group]torrent.Hashes{}
	for _, hash := range hashes {
		if s.directory.Serves(hash) == nil {
			group := s.layout.TorrentGroup(hash)
			byShard[group] = append(byShard[group], hash)
		}
	}
	files := make([]reply.File, len(hashes))
	used := 0
	var calls errgroup.Group
	for group, asked := range byShard {
		part := files[used : used+len(asked)]
		used += len(asked)
		calls.Go(func() error {
			counts, err := torrent.Scrape.Call(s.cluster, group, &asked)
			if err == nil && len(counts) != len(asked) {
				err = fsm.ErrUnavailable
			}
			for i := 0; err == nil && i < len(asked); i++ {
				part[i] = reply.File{InfoHash: asked[i], Counts: counts[i]}
			}
			return err
		})
	}
	return files[:used], calls.Wait()
}
