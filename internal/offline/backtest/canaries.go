package backtest

import (
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/trace"
)

func (e *Engine) offerCanaries(line *trace.Line) error {
	if err := e.checkTime(line); err != nil {
		return err
	}
	if err := e.Advance(line.AtMs); err != nil {
		return err
	}
	e.hasCanaries = true
	for _, group := range e.Layout().TorrentGroups() {
		if _, err := torrent.OfferCanaryPorts.Call(&e.host, group, line.CanaryPorts); err != nil {
			return blame(line, err)
		}
	}
	return nil
}

func (e *Engine) sight(line *trace.Line) error {
	hash := line.Sighting.InfoHash
	if err := e.arrive(line, hash); err != nil {
		return err
	}
	_, err := torrent.RecordSightings.Call(&e.host, e.Layout().TorrentGroup(hash), &torrent.CanarySightings{*line.Sighting})
	return blame(line, err)
}
