package pipeline

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
)

// recording is one window or one member's history, as the second release wrote it.
type recording struct {
	name    string
	history bool
	// formats holds it without and with compact history.
	formats [2][]byte
	// digest is of a window's result, or of all that the judge says of a history.
	digest []byte
}

func (r *recording) Code(c *codec.Coder) {
	codec.String(c, &r.name)
	codec.Bool(c, &r.history)
	codec.Bytes(c, &r.formats[0])
	codec.Bytes(c, &r.formats[1])
	codec.Bytes(c, &r.digest)
}

// The corpus was chosen from hard scenarios so that a change to nearly any constant of
// version 1 changes a digest: see journal/pinning-version-1.md. Never regenerate it.
func TestVersion1ReplaysItsCorpus(t *testing.T) {
	counts := map[bool]int{}
	for c := codec.Decoder(readCompressed(t, "testdata/version1.corpus.gz")); len(c.Buffer()) > 0; {
		var r recording
		r.Code(&c)
		if c.Err() != nil {
			t.Fatal(c.Err())
		}
		counts[r.history]++
		for format := range r.formats {
			if err := r.check(format); err != nil {
				t.Errorf("%s, format %d: %v", r.name, format+1, err)
			}
		}
	}
	if counts[false] == 0 || counts[true] == 0 {
		t.Errorf("the corpus has %d windows and %d histories", counts[false], counts[true])
	}
}

func (r *recording) check(format int) error {
	replay := replayWindow
	if r.history {
		replay = replayHistory
	}
	output, err := replay(r.formats[format])
	if digest := sha256.Sum256(output); err == nil && !bytes.HasPrefix(digest[:], r.digest) {
		err = errors.New("the output has changed")
	}
	return err
}

func replayWindow(encoded []byte) ([]byte, error) {
	var in evidence.Inputs
	if err := codec.Decode(encoded, &in); err != nil {
		return nil, err
	}
	if !bytes.Equal(codec.Encode(&in), encoded) {
		return nil, errors.New("the inputs encode differently")
	}
	result, err := score.Window(&in)
	return codec.Encode(&result), err
}

// replayHistory takes the snapshot of a shard with one member, and its archive's keys and values.
func replayHistory(encoded []byte) (output []byte, _ error) {
	layout := fsm.Layout{TorrentShards: 1, MemberShards: 1}
	group := layout.MemberGroups()[0]
	var failure error
	shard := fsmtest.New(func(archive fsm.Archive) fsm.StateMachine {
		var snapshot, key, value []byte
		c := codec.Decoder(encoded)
		for codec.Bytes(&c, &snapshot); len(c.Buffer()) > 0; archive.Put(key, value) {
			codec.Bytes(&c, &key)
			codec.Bytes(&c, &value)
		}
		m := ledger.New(group, layout, model.FirstLevelPolicy(1000, 1000), archive)
		failure = cmp.Or(c.Err(), m.Restore(snapshot))
		return m
	})
	page, err := ledger.History.Call(shard, group, &ledger.HistoryRequest{Onward: true})
	if err = errors.Join(append(new(ledger.Replayer).Check(&page), failure, err)...); err != nil {
		return nil, err
	}
	for i := range page.Steps {
		if outcome := &page.Steps[i].Outcome; outcome.HasVerdict {
			v := &outcome.Verdict
			output = fmt.Appendln(output, v.Kind, v.Score(), v.Confidence(), judge.Explain(v))
		}
	}
	a, err := ledger.GetMember.Call(shard, group, &page.Steps[0].Member)
	policy := &page.Policies[len(page.Policies)-1]
	e := a.Evidence(policy)
	return fmt.Appendln(output, codec.Encode(new(a.Prior(a.Member))), a.Reason(policy), a.Partners(),
		e.ClosedLogE, e.BalanceLogE, e.WitnessLogE, e.Threshold, e.BackedRatio), err
}
