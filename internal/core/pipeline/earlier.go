package pipeline

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// readEarlier sums the recorded downloads for the windows that convert a scorer state of version 1.
// History may be away for long, so after a failure the rest go without, and keep what that state proves.
func (f *Finalizer) readEarlier(due torrent.DueWindows) torrent.EarlierDownloads {
	earlier := torrent.EarlierDownloads{}
	for _, w := range due {
		if w.EarlierFromMs == 0 {
			continue
		}
		var err error
		sum := score.SumEarlier(w.EarlierFromMs, func(yield func(*evidence.Inputs) bool) {
			err = f.eachRecorded(torrent.RecordedRequest{InfoHash: &w.InfoHash, FromMs: w.EarlierFromMs}, yield)
		})
		if err != nil {
			break
		}
		earlier[w.InfoHash] = sum
	}
	return earlier
}

func (f *Finalizer) eachRecorded(request torrent.RecordedRequest, yield func(*evidence.Inputs) bool) error {
	for more := true; more; more = len(request.After) > 0 {
		encoded, err := torrent.ReadRecorded(f.Caller, f.Shard, &request, func() error { return nil })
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
		request.After = page.Next
	}
	return nil
}
