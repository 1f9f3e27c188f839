package api

import (
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// moveHorizon has the directory forget what every torrent shard has served a horizon since. While one is down it forgets nothing.
func (s *Service) moveHorizon() error {
	horizonMs := new(s.Directory.Policy()).HorizonMs()
	from := directory.HorizonStart(s.NowMs() - horizonMs)
	if !s.Directory.AwaitsHorizon(from) {
		return nil
	}
	shards, err := callEach(s, s.Layout.TorrentGroups(), torrent.ReadServedTime, new(model.Period))
	if errors.Is(err, fsm.ErrUnavailable) {
		return nil
	} else if err != nil {
		return err
	}
	for _, served := range shards {
		// Counted from zero, that is the shard's time less the outages that it remembers, which are those within the horizon.
		from = min(from, directory.HorizonStart(served.ServedMs-horizonMs))
	}
	if s.Directory.AwaitsHorizon(from) {
		_, err = directory.MoveHorizon.Call(s.Cluster, fsm.Directory, &from)
	}
	return err
}
