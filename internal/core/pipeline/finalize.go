// Package pipeline moves work between the state machines: it seals and scores
// due windows, carries outboxes to member shards, and spreads the policy.
//
// Each step is a blocking function over a fsm.Caller, so that the server,
// the backtest and the fault simulator run the same ones. A step keeps nothing
// that matters. It may be cut off anywhere, repeated, or run by two nodes at
// once, and the machines' own checks make the outcome the same.
package pipeline

import (
	"cmp"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// Finalizer takes one torrent shard's windows from due to final.
type Finalizer struct {
	Caller fsm.Caller
	Layout fsm.Layout
	Shard  fsm.Group
	// Unauditable, if set, is directory.Directory's method of that name.
	Unauditable func(model.InfoHash) bool
	// Outages lasts from one Run to the next. Without it, windows wait for a member shard however long that is down.
	Outages *Outages
	// OnScored, if set, sees each window before its findings are proposed. It must keep neither its inputs nor its findings.
	OnScored func(*evidence.Inputs, *evidence.Result)
	// OnPage, if set, is called after each page of windows.
	OnPage func()
	// Without Together, each page waits a round trip for every member shard.
	Together fsm.Together
	// Scoring, if set, runs the scoring of a page. A long one takes a large part of a second.
	Scoring func(long bool, work func())
	// OnTime, if set, reports whether there is time to take a page in parts. Each holds up
	// the shard's announces more briefly, but takes as many round trips as a whole page.
	OnTime func() bool
	// Overdue, if set, reports whether the time is up. Each page is then sealed while the last
	// one is scored, which takes three round trips in place of five. It needs Together.
	Overdue func() bool
	// Pause, if set, is called every so often while a page is scored.
	Pause func()
}

// Run finalizes windows until none is due. It reports a window that cannot be
// scored, or that waits for history, last, so that it does not hold up the others.
func (f *Finalizer) Run() error {
	priors := newPriorReader(f)
	var failed unscored
	var away unread
	var work workspace
	work.scorer.Pause, work.scorer.LendsFindings = f.Pause, true
	var due torrent.DueWindows
	for {
		overdue := f.Overdue != nil && f.Overdue()
		inParts := !overdue && f.OnTime != nil && f.OnTime()
		skipped, accepted := len(failed.Skip), 0
		var sealErr, finishErr error
		stages := []func(){
			func() {
				// The members are read just before their seal, or those who came meanwhile would lack their priors.
				if due, sealErr = f.due(&away, inParts); sealErr == nil {
					sealErr = f.seal(due, priors, &away)
				}
			},
			func() { accepted, finishErr = f.finishSealed(&work, &failed) },
		}
		var overlap fsm.Together
		if overdue {
			overlap = f.Together
		}
		overlap.Do(stages...)
		if err := cmp.Or(sealErr, finishErr); err != nil {
			return err
		}
		if len(due)+accepted == 0 && len(failed.Skip) == skipped {
			return cmp.Or(failed.err, away.err, priors.missed)
		}
		if f.OnPage != nil {
			f.OnPage()
		}
	}
}

// finishSealed scores a page of sealed windows, and returns how many chunks it proposed.
func (f *Finalizer) finishSealed(work *workspace, failed *unscored) (int, error) {
	sealed, err := f.Caller.Query(f.Shard, torrent.Sealed.Encode(&failed.SealedRequest))
	if err != nil {
		return 0, err
	}
	var chunks torrent.Chunks
	if scoring := func() { chunks, err = f.score(sealed, work, failed) }; f.Scoring != nil {
		f.Scoring(len(sealed) >= window.LongBytes, scoring)
	} else {
		scoring()
	}
	return len(chunks), cmp.Or(err, f.accept(chunks))
}

// seal fixes the inputs of the windows with their members' priors.
func (f *Finalizer) seal(due torrent.DueWindows, priors *priorReader, away *unread) (err error) {
	due, earlier := f.readEarlier(due, away)
	if len(due) == 0 {
		return nil
	}
	var members []model.MemberID
	for i := range due {
		members = append(members, due[i].Members...)
	}
	for _, sum := range earlier {
		for _, d := range sum.Named {
			members = append(members, d.Member)
		}
	}
	var request torrent.SealRequest
	if request.Priors, err = priors.read(members, model.Mix(uint64(due[0].StartMs))); err != nil {
		return err
	}
	if due[0].Packs && len(earlier) == 0 {
		if seals, bytes := f.pack(due, request.Priors); bytes <= priorsBytesMax {
			_, err = torrent.SealPacked.Call(f.Caller, f.Shard, &seals)
			return err
		}
	}
	var unauditable []model.InfoHash
	for _, w := range due {
		if f.isUnauditable(w.InfoHash) {
			unauditable = append(unauditable, w.InfoHash)
		}
		request.Windows = append(request.Windows, w.ID)
	}
	switch {
	case len(unauditable) > 0:
		rest := torrent.SealWithEarlierRequest{Earlier: earlier, SealRequest: request}
		_, err = torrent.SealUnauditable.Call(f.Caller, f.Shard, &torrent.SealUnauditableRequest{Unauditable: unauditable, SealWithEarlierRequest: rest})
	case len(earlier) > 0:
		_, err = torrent.SealWithEarlier.Call(f.Caller, f.Shard, &torrent.SealWithEarlierRequest{Earlier: earlier, SealRequest: request})
	default:
		_, err = torrent.Seal.Call(f.Caller, f.Shard, &request)
	}
	return err
}

func (f *Finalizer) isUnauditable(hash model.InfoHash) bool {
	return f.Unauditable != nil && f.Unauditable(hash)
}

// pack gives each window its own members' priors, and returns how many bytes those take. Replicas only copy them,
// where they would have to decode a plain list, and the scorer's state to choose from it.
func (f *Finalizer) pack(due torrent.DueWindows, priors []evidence.Prior) (_ torrent.PackedSeals, bytes int) {
	seals, packer := make(torrent.PackedSeals, len(due)), codec.Encoder(make([]byte, 0, packedPriorBytes*len(priors)))
	var own []evidence.Prior
	for i, w := range due {
		if len(due) == 1 {
			own = priors // a storm's are tens of megabytes to copy
		} else {
			own = window.PriorsOf(own[:0], w.Members, priors)
		}
		seals[i] = torrent.PackedSeal{ID: w.ID, Unauditable: f.isUnauditable(w.InfoHash), Priors: evidence.PackPriors(&packer, own)}
	}
	return seals, len(packer.Buffer())
}

// packedPriorBytes is about what one takes.
const packedPriorBytes = 16

// score returns the findings of all the windows in a reply to Sealed that it can score. They last until the next call.
func (f *Finalizer) score(reply []byte, work *workspace, failed *unscored) (chunks torrent.Chunks, _ error) {
	reply, err := fsm.OpenReply(reply)
	if err != nil {
		return nil, err
	}
	decoder, in := codec.Decoder(reply), new(evidence.Inputs)
	decoder.UsePool(&work.inputs)
	work.chunker.Reset()
	windows := codec.Len(&decoder, 0)
	chunks = make(torrent.Chunks, 0, windows)
	for range windows {
		if f.Pause != nil {
			f.Pause()
		}
		work.inputs.Reset()
		*in = evidence.Inputs{}
		if in.Code(&decoder); decoder.Err() != nil {
			break
		}
		result, err := scoreOrFail(&work.scorer, in)
		if err != nil {
			failed.Skip = append(failed.Skip, in.InfoHash)
			failed.err = fmt.Errorf("scoring torrent %v at %d: %w", in.InfoHash, in.Window.FromMs, err)
			continue
		}
		if f.OnScored != nil {
			f.OnScored(in, &result)
		}
		chunks = work.chunker.Append(chunks, in, &result)
	}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return chunks, nil
}

// workspace is the memory in which one Run scores.
type workspace struct {
	inputs  codec.Pool
	scorer  score.Scorer
	chunker window.Chunker
}

// unscored is the windows that one Run could not score, and the last one's error.
type unscored struct {
	torrent.SealedRequest
	err error
}

// scoreOrFail turns a panic of the scorer into an error. The same inputs would
// otherwise end each node that came to lead the shard.
func scoreOrFail(scorer *score.Scorer, in *evidence.Inputs) (result evidence.Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the scorer panicked: %v", cause)
		}
	}()
	return scorer.Window(in)
}

// accept proposes the findings in entries of bounded size.
func (f *Finalizer) accept(chunks torrent.Chunks) error {
	for len(chunks) > 0 {
		count := 0
		for findings, scorerState := 0, 0; count < len(chunks) && findings < window.ChunkFindingsMax && scorerState < window.ChunkScorerStateBytesMax; count++ {
			findings, scorerState = findings+chunks[count].FindingCount(), scorerState+len(chunks[count].ScorerState)
		}
		if _, err := torrent.Accept.Call(f.Caller, f.Shard, new(chunks[:count])); err != nil {
			return err
		}
		chunks = chunks[count:]
	}
	return nil
}
