package traffic

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// countersMax bounds a summary. Whoever has more than one part in half as many of a minute's requests stays in it.
	countersMax = 1024
	// rowsKept is how many of them outlast their minute.
	rowsKept = 128
)

// Row is the requests of one address or of one member. An address has the member that sent most of them, if any did, and zero stands for
// all passkeys that are nobody's. The other fields are those of the latest of them.
type Row struct {
	// Range is an IPv4 address or an IPv6 network.
	Range  netip.Prefix
	Member model.MemberID
	Cause  model.Cause
	// Several says that an address had more than one sender, or a member more than one address.
	Several bool
	Count   int64
	// draws is the size of the sample behind Count.
	draws int64
	// outvoted is the requests that are paired off between different senders, as in Boyer and Moore's vote. It is not sent.
	outvoted int64
}

// Code implements codec.Value.
func (r *Row) Code(c *codec.Coder) {
	model.CodeRange(c, &r.Range)
	codec.Uint(c, &r.Member)
	codec.Uint(c, &r.Cause)
	codec.Bool(c, &r.Several)
	codec.Int(c, &r.Count)
	codec.Int(c, &r.draws)
}

// key has an address or a member.
type key struct {
	network netip.Prefix
	member  model.MemberID
}

func (r *Row) byAddress() key { return key{network: r.Range} }
func (r *Row) byMember() key  { return key{member: r.Member} }

// absorb adds a later row with the same key.
func (r *Row) absorb(later *Row) {
	r.Several = r.Several || later.Several || r.draws > 0 && (r.Member != later.Member || r.Range != later.Range)
	r.Range, r.outvoted = later.Range, r.outvoted+later.outvoted
	lead, laterLead := r.Count+later.outvoted-r.outvoted, later.Count-later.outvoted
	if r.Member != later.Member {
		r.outvoted += 2 * min(lead, laterLead)
	}
	if r.Member == later.Member || laterLead >= lead {
		r.Member, r.Cause = later.Member, later.Cause
	}
	r.Count, r.draws = r.Count+later.Count, r.draws+later.draws
}

// summary keeps the frequent keys by Misra and Gries's method, lowering all credits by their median when it is full.
// A row counts only what came while it was kept, so nobody is shown with another's requests.
type summary map[key]counter

type counter struct {
	Row
	credit int64
}

func (s *summary) add(k key, row Row) {
	kept, known := (*s)[k]
	if *s == nil {
		*s = summary{}
	} else if !known && len(*s) == countersMax {
		s.makeRoom()
	}
	kept.absorb(&row)
	kept.credit += row.Count
	(*s)[k] = kept
}

func (s *summary) makeRoom() {
	var credits [countersMax]int64
	i := 0
	for _, kept := range *s {
		credits[i], i = kept.credit, i+1
	}
	slices.Sort(credits[:])
	for k, kept := range *s {
		if kept.credit -= credits[countersMax/2]; kept.credit > 0 {
			(*s)[k] = kept
		} else {
			delete(*s, k)
		}
	}
}

func (s *summary) largest(most int) []Row {
	rows := make([]Row, 0, len(*s))
	for _, kept := range *s {
		rows = append(rows, kept.Row)
	}
	return largest(rows, most)
}

func largest(rows []Row, most int) []Row {
	slices.SortFunc(rows, func(a, b Row) int {
		if a.Count != b.Count {
			return cmp.Compare(b.Count, a.Count)
		}
		return cmp.Or(cmp.Compare(a.Member, b.Member), a.Range.Compare(b.Range))
	})
	return slices.Clone(rows[:min(len(rows), most)])
}
