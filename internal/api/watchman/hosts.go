package watchman

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	disagreeingFlag = "Its reports contradict the other machines' far more often than is usual."
	refusedFlag     = "It is refused new sessions, because it keeps owing reports or opens too many that nobody assigned."
)

func (w *Watchman) flagHosts(tallies judge.Tallies) error {
	refused, err := w.refusedHosts()
	if err != nil {
		return err
	}
	disagreeing := tallies.Disagreeing()
	for _, m := range w.Directory.Hosts() {
		var flag string
		if slices.Contains(disagreeing, m.ID) {
			flag = disagreeingFlag
		} else if slices.Contains(refused, m.ID) {
			flag = refusedFlag
		}
		if m.Revoked || m.Flag == flag {
			continue
		}
		if err := w.Actions.FlagHost(m.ID, flag); err != nil {
			return err
		}
	}
	return nil
}

// refusedHosts lists the witness hosts that some shard has lately refused a session.
func (w *Watchman) refusedHosts() ([]model.HostID, error) {
	if !new(w.Directory.Policy()).Follows(model.MachineConduct) {
		return nil, nil
	}
	parts, err := fanout.Each(w.Layout.TorrentGroups(), func(group fsm.Group) ([]model.HostID, error) {
		return torrent.RefusedHosts.Call(w.Caller, group, &codec.Empty{})
	})
	return slices.Concat(parts...), err
}
