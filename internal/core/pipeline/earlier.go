package pipeline

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/torrent/sealing"
)

// unreadMax is chosen. After so many failures in one Run the history is taken to be away, since each may cost a timeout.
const unreadMax = 16

// unread is the history that one Run could not read, and the last error of a window that waits for it.
type unread struct {
	torrent.UnreadHistory
	err error
}

// due returns the windows that are due, apart from those that are known to wait.
func (f *Finalizer) due(away *unread, onlyPart bool) (torrent.DueWindows, error) {
	if away.err == nil && !onlyPart {
		return torrent.Due.Call(f.Caller, f.Shard, &codec.Empty{})
	}
	request := sealing.DueRequest{Part: onlyPart}
	if away.err != nil {
		request.UnreadHistory = away.UnreadHistory
	}
	return torrent.DueExcept.Call(f.Caller, f.Shard, &request)
}

// readEarlier sums the recorded downloads for the windows that convert a scorer state of version 1, and returns the windows
// that can be sealed. One whose history cannot be read waits if it may, and otherwise keeps what that state proves.
func (f *Finalizer) readEarlier(due torrent.DueWindows, away *unread) (ready torrent.DueWindows, _ torrent.EarlierDownloads) {
	earlier := torrent.EarlierDownloads{}
	for _, w := range due {
		err := fsm.ErrUnavailable
		switch {
		case w.EarlierFromMs == 0:
			err = nil
		case !away.All:
			if err = f.sumEarlier(&w, earlier); err != nil {
				away.Torrents = append(away.Torrents, w.InfoHash)
				away.All = len(away.Torrents) >= unreadMax
			}
		}
		if err != nil && w.AwaitsHistory {
			away.err = fmt.Errorf("torrent %v waits for its recorded windows: %w", w.InfoHash, err)
		} else {
			ready = append(ready, w)
		}
	}
	return ready, earlier
}

func (f *Finalizer) sumEarlier(w *torrent.DueWindow, into torrent.EarlierDownloads) (err error) {
	sum := score.SumEarlier(w.EarlierFromMs, func(yield func(*evidence.Inputs) bool) {
		err = f.eachRecorded(torrent.RecordedRequest{InfoHash: &w.InfoHash, FromMs: w.EarlierFromMs}, yield)
	})
	if err == nil {
		into[w.InfoHash] = sum
	}
	return err
}

func (f *Finalizer) eachRecorded(request torrent.RecordedRequest, yield func(*evidence.Inputs) bool) error {
	for shards := f.Layout.Lineage(f.Shard); len(shards) > 0; {
		encoded, err := torrent.ReadRecorded(f.Caller, shards[0], &request, func() error { return nil })
		if err != nil {
			return err
		}
		var page torrent.RecordedPage
		if err := codec.Decode(encoded, &page); err != nil {
			return err
		}
		for i := range page.Records {
			if !yield(&page.Records[i].Inputs) {
				return nil
			}
		}
		if request.After = page.Next; len(page.Next) == 0 {
			shards = shards[1:]
		}
	}
	return nil
}
