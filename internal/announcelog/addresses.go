package announcelog

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A refused client is no live peer, so nothing else has its address.

// SendersMax bounds the answer to a search.
const SendersMax = 200

// address is one without a pointer. The zero value is none.
type address [16]byte

func (e *Entry) address() address {
	if e.Cause.Applied() {
		return address{}
	}
	return e.From.As16()
}

func (a address) addr() netip.Addr {
	if a == (address{}) {
		return netip.Addr{}
	}
	return netip.AddrFrom16(a).Unmap()
}

// Question asks for a member's entries.
type Question struct {
	Member model.MemberID
	// Addresses needs model.TracedRequests.
	Addresses bool
}

// Code implements codec.Value.
func (q *Question) Code(c *codec.Coder) {
	q.Member.Code(c)
	if codec.Tail(c, q.Addresses) {
		codec.Bool(c, &q.Addresses)
	}
}

// Sender is a member at an address from which it was refused or told to try again, with the latest such announce.
type Sender struct {
	Member model.MemberID
	Entry
}

// Code implements codec.Value.
func (s *Sender) Code(c *codec.Coder) {
	s.Member.Code(c)
	s.Entry.Code(c)
}

// Senders is a list of them.
type Senders = codec.List[Sender, *Sender]

// Search asks for the senders in a range.
type Search struct{ Range netip.Prefix }

// Code implements codec.Value.
func (s *Search) Code(c *codec.Coder) { model.CodeRange(c, &s.Range) }

// Find answers an encoded Search with encoded Senders. Announces wait for one small table at a time.
func (l *Log) Find(question []byte) ([]byte, error) {
	var search Search
	if err := codec.Decode(question, &search); err != nil {
		return nil, err
	}
	var found Senders
	for _, c := range []class{failed, traced} {
		for i := range l.tables[c] {
			if found = l.appendSenders(found, c, &l.tables[c][i], search.Range); len(found) > 4*SendersMax {
				found = LatestSenders(found)
			}
		}
	}
	return codec.Encode(new(LatestSenders(found))), nil
}

func (l *Log) appendSenders(found Senders, c class, t *table, addresses netip.Prefix) Senders {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flush()
	for _, r := range t.rows {
		for q := r.queue; q.length > 0; {
			if i := t.pop(&q); addresses.Contains(t.addresses[i].addr()) {
				found = append(found, Sender{r.member, l.entryAt(c, t, i)})
			}
		}
	}
	return found
}

// LatestSenders keeps each member once for each address, newest first, and one more than SendersMax to show that there are more.
func LatestSenders(senders Senders) Senders {
	type place struct {
		member model.MemberID
		from   netip.Addr
	}
	seen := map[place]bool{}
	slices.SortStableFunc(senders, func(a, b Sender) int { return cmp.Compare(b.AtMicros, a.AtMicros) })
	senders = slices.DeleteFunc(senders, func(s Sender) (repeated bool) {
		repeated, seen[place{s.Member, s.From}] = seen[place{s.Member, s.From}], true
		return repeated
	})
	return senders[:min(len(senders), SendersMax+1)]
}
