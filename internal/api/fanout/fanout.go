// Package fanout makes the calls of one request to many shards side by side.
package fanout

import (
	"errors"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/panics"
)

// callsMax bounds the calls that one request has in flight.
const callsMax = 64

// Each calls ask for all the items at once, and returns the answers in order.
func Each[Item, Answer any](items []Item, ask func(Item) (Answer, error)) ([]Answer, error) {
	answers := make([]Answer, len(items))
	var calls panics.Group
	calls.SetLimit(callsMax)
	for i, item := range items {
		calls.Go(func() (err error) {
			answers[i], err = ask(item)
			return err
		})
	}
	return answers, calls.Wait()
}

// ErrClientLeft marks a call that was given up for that reason, and says nothing of its group.
var ErrClientLeft = errors.New("the client has closed its connection")

// Serving asks all the groups of one kind, and returns the answers by their index. That of a group which is
// down is nil, so that its outage stays its own. It fails if all are down.
func Serving[Answer any](groups []fsm.Group, ask func(fsm.Group) (Answer, error)) (answers []*Answer, partial bool, err error) {
	failures := make([]error, len(groups))
	answers, err = Each(groups, func(group fsm.Group) (*Answer, error) {
		answer, err := ask(group)
		if errors.Is(err, fsm.ErrUnavailable) && !errors.Is(err, ErrClientLeft) {
			failures[group.Index()] = err
			return nil, nil
		}
		return &answer, err
	})
	down := 0
	for _, failure := range failures {
		if failure != nil {
			down++
		}
	}
	if err == nil && down == len(groups) {
		err = failures[0]
	}
	return answers, down > 0, err
}

// Present returns those of Serving's answers that were given.
func Present[T any](answers []*T) (given []T) {
	for _, answer := range answers {
		if answer != nil {
			given = append(given, *answer)
		}
	}
	return given
}

// CommandRowsMax keeps one command short, so that announces do not wait behind it.
const CommandRowsMax = 1000

// ByGroup is rows sorted by the shard that they are for.
type ByGroup[T any] map[fsm.Group][]T

// Add appends a row to its shard's.
func (b ByGroup[T]) Add(group fsm.Group, row T) { b[group] = append(b[group], row) }

// PartSender sends a shard the part with a number.
type PartSender[T any] func(group fsm.Group, number uint64, part []T) error

// Shared divides each part among the shards that own its rows now.
func Shared[T any](owner func(*T) fsm.Group, send PartSender[T]) PartSender[T] {
	return func(_ fsm.Group, number uint64, part []T) error {
		shares := ByGroup[T]{}
		for i := range part {
			shares.Add(owner(&part[i]), part[i])
		}
		_, err := Each(slices.Sorted(maps.Keys(shares)), func(group fsm.Group) (struct{}, error) { return struct{}{}, send(group, number, shares[group]) })
		return err
	}
}

// InParts sends each shard its rows, in order, as parts that are numbered from zero.
func InParts[T any](rows ByGroup[T], send PartSender[T]) error {
	_, err := Each(slices.Sorted(maps.Keys(rows)), func(group fsm.Group) (struct{}, error) {
		for number, part := range slices.Collect(slices.Chunk(rows[group], CommandRowsMax)) {
			if err := send(group, uint64(number), part); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	})
	return err
}
