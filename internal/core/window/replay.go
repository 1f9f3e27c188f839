package window

import (
	"bytes"
	"errors"
	"fmt"
	"iter"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// Replayed is a recorded window that has been scored again.
type Replayed struct {
	// Inputs is complete, the scorer state included.
	Inputs *evidence.Inputs
	Result evidence.Result
	// Difference is nil if Result is the one that was recorded.
	Difference error
}

// Replay scores the windows that a request selects, fetching pages until there
// are no more. An error of fetch ends it.
func Replay(request PageRequest, fetch func(*PageRequest) (Page, error)) iter.Seq2[*Replayed, error] {
	return func(yield func(*Replayed, error) bool) {
		var previous *Replayed
		var work replayer
		var needed []*Record // those since the last that was scored, or that is complete
		for more := true; more; {
			page, err := fetch(&request)
			if err != nil {
				yield(nil, err)
				return
			}
			for i := range page.Records {
				record := &page.Records[i]
				if !record.Follows {
					needed = needed[:0]
				}
				needed = append(needed, record)
				if record.Inputs.Window.FromMs < request.FromMs {
					continue
				}
				for _, r := range needed {
					previous = work.replay(r, previous)
				}
				needed = needed[:0]
				if !yield(previous, nil) {
					return
				}
			}
			request.After, more = page.Next, len(page.Next) > 0
		}
	}
}

// replayer is the memory in which one record after another is scored.
type replayer struct {
	scorer  score.Scorer
	chunker Chunker
}

func (w *replayer) replay(r *Record, previous *Replayed) *Replayed {
	again := &Replayed{Inputs: &r.Inputs}
	again.Result, again.Difference = w.score(r, previous)
	if again.Difference != nil {
		again.Difference = fmt.Errorf("torrent %s, window %d: %w", r.Inputs.InfoHash, r.Inputs.Window.FromMs, again.Difference)
	}
	return again
}

func (w *replayer) score(r *Record, previous *Replayed) (evidence.Result, error) {
	if r.Follows {
		if previous == nil || previous.Inputs.InfoHash != r.Inputs.InfoHash || previous.Inputs.Window.ToMs != r.Inputs.PreviousMs {
			return evidence.Result{}, errors.New("the window before it is missing")
		}
		r.Inputs.ScorerState = previous.Result.ScorerState
	}
	result, err := w.scorer.Window(&r.Inputs)
	w.chunker.Reset()
	if digest := w.chunker.digest(&result); err == nil && !bytes.HasPrefix(digest[:], r.Digest) {
		err = fmt.Errorf("recorded findings %x, recomputed %x", r.Digest, digest[:len(r.Digest)])
	}
	return result, err
}
