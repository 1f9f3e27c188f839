package pipeline

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// priorsPerQuery keeps a member shard's other reads waiting about a millisecond.
	priorsPerQuery = 1024
	// readsWhileDown is how many reads skip a member shard that did not answer. Each
	// try of one that is down costs a timeout.
	readsWhileDown = 256
	// priorsBytesMax keeps a seal within the largest command that a cluster takes, or
	// its window would never be final. It is room for about 300,000 members.
	priorsBytesMax = 15 << 20
)

// priorReader fetches priors for one page of windows after another.
type priorReader struct {
	caller   fsm.Caller
	layout   fsm.Layout
	together fsm.Together
	downFor  []int // by member shard
	merged   []evidence.Prior
}

func newPriorReader(f *Finalizer) *priorReader {
	return &priorReader{caller: f.Caller, layout: f.Layout, together: f.Together, downFor: make([]int, f.Layout.MemberShards)}
}

// read returns the members' priors in order of member. Members of a shard that does
// not answer go without, and the scorer holds what their records could decide. The result lasts until the next read.
func (r *priorReader) read(members []model.MemberID, turn uint64) ([]evidence.Prior, error) {
	slices.Sort(members)
	members = slices.Compact(members)
	byShard := make([]ledger.MemberIDs, r.layout.MemberShards)
	for _, member := range members {
		i := r.layout.MemberGroup(member).Index()
		byShard[i] = append(byShard[i], member)
	}
	found, failures := make([][]evidence.Prior, len(byShard)), make([]error, len(byShard))
	var calls []func()
	for i, shard := range r.layout.MemberGroups() {
		if r.downFor[i] > 0 {
			r.downFor[i]--
		} else if len(byShard[i]) > 0 {
			calls = append(calls, func() { found[i], failures[i] = r.readShard(shard, byShard[i]) })
		}
	}
	r.together.Do(calls...)
	for i, err := range failures {
		if errors.Is(err, fsm.ErrUnavailable) {
			r.downFor[i] = readsWhileDown
		} else if err != nil {
			return nil, err
		}
	}
	priors := slices.Grow(r.merged[:0], len(members))
	for _, member := range members {
		if from := &found[r.layout.MemberGroup(member).Index()]; len(*from) > 0 && (*from)[0].Member == member {
			priors, *from = append(priors, (*from)[0]), (*from)[1:]
		}
	}
	r.merged = priors
	return fitPriors(priors, priorsBytesMax, turn), nil
}

func byMember(a, b evidence.Prior) int { return cmp.Compare(a.Member, b.Member) }

// readShard returns the priors that it got, also with an error.
func (r *priorReader) readShard(shard fsm.Group, members ledger.MemberIDs) (priors []evidence.Prior, _ error) {
	for page := range slices.Chunk(members, priorsPerQuery) {
		found, err := ledger.Priors.Call(r.caller, shard, &page)
		if err != nil {
			return priors, err
		}
		if priors == nil {
			priors = found
		} else {
			priors = append(priors, found...)
		}
	}
	return priors, nil
}

// fitPriors leaves out priors until the rest encode within bytesMax. Those members
// are scored without a record, so the priors that record a conviction, a pardon or a failed
// possession audit are the last to go. turn chooses where the others start, so that
// what one window holds for want of a record, a later one can pay.
func fitPriors(priors []evidence.Prior, bytesMax int, turn uint64) []evidence.Prior {
	const priorBytesMax = 1 << 10 // it has under 50 numbers
	if len(priors)*priorBytesMax <= bytesMax {
		return priors
	}
	var scratch []byte
	sizeOf := func(p *evidence.Prior) int {
		scratch = codec.Append(scratch[:0], p)
		return len(scratch)
	}
	excess := -bytesMax
	for i := range priors {
		excess += sizeOf(&priors[i])
	}
	if excess <= 0 {
		return priors
	}
	first := turn % uint64(len(priors))
	priors = slices.Concat(priors[first:], priors[:first])
	for _, spareTelling := range []bool{true, false} {
		if excess <= 0 {
			break
		}
		priors = slices.DeleteFunc(priors, func(p evidence.Prior) bool {
			if excess <= 0 || spareTelling && (p.Convicted || p.ForgivenMs != 0 || p.Possession == evidence.PossessionRefuted) {
				return false
			}
			excess -= sizeOf(&p)
			return true
		})
	}
	slices.SortFunc(priors, byMember)
	return priors
}
