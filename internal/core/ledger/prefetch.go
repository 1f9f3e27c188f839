package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Reaching a member's data takes three dependent cache misses. So a loop over members takes each of those
// steps for the next few at once, and their misses overlap. That is also where the loop pauses, since
// other work would empty the cache.

// These are chosen, so that the items between two pauses take about a tenth of a millisecond.
const usagesAhead, accountsAhead = 64, 16

const cacheLineBytes = 64

// guessRows is the first step. It needs a table that is not empty.
func (x *memberIndex) guessRows(rows []int, member func(i int) model.MemberID) (fetched uint64) {
	for j := range rows {
		fetched += uint64(x.slots.Touch(hashOfMember(member(j))))
	}
	for j := range rows {
		rows[j] = x.guess(member(j))
	}
	return fetched
}

// beforeAccount comes before the i'th of n members' whole accounts is loaded.
func (s *Shard) beforeAccount(i, n int, member func(i int) model.MemberID) {
	if i%accountsAhead != 0 {
		return
	}
	fsm.Pause(s.archive)
	t := &s.accounts
	if len(t.rows) == 0 {
		return
	}
	var room [accountsAhead]int
	var encoded [accountsAhead][]byte
	rows := room[:min(accountsAhead, n-i)]
	t.fetched += t.byID.guessRows(rows, func(j int) model.MemberID { return member(i + j) })
	t.fetched += t.fetchTabs(rows)
	for j, row := range rows {
		encoded[j] = t.encoded.Get(t.rows[row].encoded)
	}
	for _, bytes := range encoded {
		for at := 0; at < len(bytes); at += cacheLineBytes {
			t.fetched += uint64(bytes[at])
		}
	}
}

// beforeRow is beforeAccount for a loop that reads only rows.
func (s *Shard) beforeRow(i, n int, member func(i int) model.MemberID) {
	if i%usagesAhead != 0 {
		return
	}
	fsm.Pause(s.archive)
	var room [usagesAhead]int
	if t, rows := &s.accounts, room[:min(usagesAhead, n-i)]; len(t.rows) > 0 {
		t.fetched += t.byID.guessRows(rows, func(j int) model.MemberID { return member(i + j) })
		t.fetched += t.fetchTabs(rows)
	}
}

// beforeUsage comes before the i'th usage is taken.
func (s *Shard) beforeUsage(i int, usage []outbox.Usage) {
	if i%usagesAhead != 0 {
		return
	}
	s.beforeRow(i, len(usage), func(i int) model.MemberID { return usage[i].Member })
	usage = usage[i:min(i+usagesAhead, len(usage))]
	var room [usagesAhead]int
	var passkeys [usagesAhead]model.MemberID
	n := 0
	for j := range usage {
		if u := &usage[j]; u.Uploaded > uploadedBytesMin || u.Endpoint.Address != 0 {
			passkeys[n], n = u.Member, n+1
		}
	}
	if t, rows := &s.passkeyUse, room[:n]; len(t.rows) > 0 {
		s.accounts.fetched += t.byID.guessRows(rows, func(j int) model.MemberID { return passkeys[j] })
		for _, row := range rows {
			s.accounts.fetched += uint64(t.rows[row].member) + uint64(t.rows[row].uploadedAtMs)
		}
	}
}

// fetchTabs takes the second and third steps.
func (t *accounts) fetchTabs(rows []int) (fetched uint64) {
	for _, row := range rows {
		fetched += t.rows[row].changed + uint64(t.rows[row].tab)
	}
	for _, row := range rows {
		if number := t.rows[row].tab; number != 0 {
			tab := t.tabs.at(number)
			fetched += uint64(tab.Claimed + tab.snatches + tab.stake.TotalMs())
		}
	}
	return fetched
}
