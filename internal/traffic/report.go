package traffic

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// drawsMin is the smallest sample from which a count is estimated. On a busy node every member is drawn now and then.
const drawsMin = 4

// Ranking is one kind of request, with its largest senders first.
type Ranking struct {
	Requests           int64
	Addresses, Members []Row
}

// Code implements codec.Value.
func (r *Ranking) Code(c *codec.Coder) {
	codec.Int(c, &r.Requests)
	codec.Slice(c, &r.Addresses)
	codec.Slice(c, &r.Members)
}

// Report is what one node, or several, saw in some minutes.
type Report struct{ All, Refused Ranking }

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	r.All.Code(c)
	r.Refused.Code(c)
}

// Minutes asks for the present minute and so many before it.
type Minutes uint8

// Code implements codec.Value.
func (m *Minutes) Code(c *codec.Coder) { codec.Uint(c, m) }

// Answer gives another node, which asks with encoded Minutes, an encoded Report.
func (l *Log) Answer(unixSec int64, question []byte) ([]byte, error) {
	var minutes Minutes
	if err := codec.Decode(question, &minutes); err != nil {
		return nil, err
	}
	to := unixSec / 60
	from := to - int64(min(minutes, MinutesMax))
	return codec.Encode(&Report{l.all.ranking(from, to), l.refused.ranking(from, to)}), nil
}

func (s *stream) ranking(from, to int64) Ranking {
	s.mu.Lock()
	s.turnTo(to)
	minutes := append(slices.Clone(s.closed[:]), s.latest())
	s.mu.Unlock()
	slices.SortFunc(minutes, func(a, b minute) int { return int(a.number - b.number) })
	var parts []Ranking
	for _, m := range minutes {
		if m.number >= from {
			parts = append(parts, Ranking{m.requests, m.addresses, m.members})
		}
	}
	return sum(parts, rowsKept)
}

// Merge adds up the answers of the nodes, and keeps so many rows of each list.
func Merge(answers [][]byte, rows int) (Report, error) {
	var all, refused []Ranking
	for _, answer := range answers {
		var report Report
		if err := codec.Decode(answer, &report); err != nil {
			return Report{}, err
		}
		all, refused = append(all, report.All), append(refused, report.Refused)
	}
	merged := Report{sum(all, rows), sum(refused, rows)}
	for _, list := range []*[]Row{&merged.All.Addresses, &merged.All.Members, &merged.Refused.Addresses, &merged.Refused.Members} {
		*list = slices.DeleteFunc(*list, func(row Row) bool { return row.draws < min(row.Count, drawsMin) })
	}
	return merged, nil
}

func sum(parts []Ranking, rows int) (total Ranking) {
	addresses, members := summary{}, summary{}
	add := func(into summary, list []Row, keyOf func(*Row) key) {
		for i := range list {
			kept := into[keyOf(&list[i])]
			kept.absorb(&list[i])
			into[keyOf(&list[i])] = kept
		}
	}
	for _, part := range parts {
		total.Requests += part.Requests
		add(addresses, part.Addresses, (*Row).byAddress)
		add(members, part.Members, (*Row).byMember)
	}
	total.Addresses, total.Members = addresses.largest(rows), members.largest(rows)
	return total
}
