package pipeline

import (
	"cmp"
	"errors"
	"fmt"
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
	// priorsBytesMax keeps a seal within the largest command that a cluster takes, or
	// its window would never be final. It is room for about 300,000 members.
	priorsBytesMax = 15 << 20
)

// priorReader fetches priors for one page of windows after another.
type priorReader struct {
	caller   fsm.Caller
	layout   fsm.Layout
	together fsm.Together
	outages  *Outages
	merged   []evidence.Prior
	// missed says why some priors were left out, if any were.
	missed error
}

func newPriorReader(f *Finalizer) *priorReader {
	return &priorReader{caller: f.Caller, layout: f.Layout, together: f.Together, outages: f.Outages}
}

// read returns the members' priors in order of member. It fails if a shard does not answer, so that the windows stay due.
// Once that outage has lasted, the shard's members go without, and the scorer holds what their records could decide. The result lasts until the next read.
func (r *priorReader) read(members []model.MemberID, turn uint64) ([]evidence.Prior, error) {
	slices.Sort(members)
	members = slices.Compact(members)
	byShard := make([]ledger.MemberIDs, r.layout.MemberShards)
	for _, member := range members {
		i := r.layout.MemberGroup(member).Index()
		byShard[i] = append(byShard[i], member)
	}
	shards := r.layout.MemberGroups()
	for i, shard := range shards {
		if r.outages.skips(shard) {
			byShard[i] = nil
		}
	}
	found, failures := make([][]evidence.Prior, len(shards)), make([]error, len(shards))
	asked := slices.DeleteFunc(shards, func(shard fsm.Group) bool { return len(byShard[shard.Index()]) == 0 })
	_ = r.together.Each(asked, func(shard fsm.Group) error { // the failures are kept by shard
		i := shard.Index()
		found[i], failures[i] = r.readShard(shard, byShard[i])
		return nil
	})
	var waiting error
	for _, shard := range asked {
		err := failures[shard.Index()]
		if lasts := r.outages.note(shard, err); lasts && errors.Is(err, fsm.ErrUnavailable) {
			r.missed = fmt.Errorf("windows are scored without the records of shard %v: %w", shard, err)
		} else if err != nil {
			waiting = fmt.Errorf("windows wait for the records of shard %v: %w", shard, err)
		}
	}
	if waiting != nil {
		return nil, waiting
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
		if len(page) == len(members) {
			return found, nil
		}
		priors = append(slices.Grow(priors, len(members)-len(priors)), found...)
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
