package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

const (
	// AddressesMax bounds the addresses that are remembered for one member (chosen: a year of logins from
	// a line that changes its address on most days). Forgetting one costs a cheat's retest, and convicts nobody.
	AddressesMax = 256

	// addressesSubject stands for all addresses in the fence of decisions. No member has this id.
	addressesSubject = math.MaxInt64 + 1
	// afterErasure is later than every ticket.
	afterErasure = fsm.Ticket(math.MaxUint64)
)

// ownAddresses is the site's word on which addresses are one member's own.
//
// Invariants: for each address the word with the highest ticket stands, in whatever order they arrive. A word that
// is forgotten raises floor, so that no earlier one takes its place. Nothing writes to words in place.
type ownAddresses struct {
	words []addressWord // in order of ticket
	// floor is the lowest ticket that can still confirm an address.
	floor fsm.Ticket
}

type addressWord struct {
	hash   uint64 // keyed, as in passkeyUseRow.endpoint
	ticket fsm.Ticket
	own    bool // or else taken back
}

func (w *addressWord) Code(c *codec.Coder) {
	codec.Uint(c, &w.hash)
	w.ticket.Code(c)
	codec.Bool(c, &w.own)
}

func (a *ownAddresses) Code(c *codec.Coder) {
	codec.Slice(c, &a.words)
	a.floor.Code(c)
}

func (a *ownAddresses) find(hash uint64) int {
	return slices.IndexFunc(a.words, func(w addressWord) bool { return w.hash == hash })
}

func (a *ownAddresses) has(hash uint64) bool {
	i := a.find(hash)
	return i >= 0 && a.words[i].own
}

// after returns the place of the first word with a higher ticket.
func (a *ownAddresses) after(ticket fsm.Ticket) int {
	i, _ := slices.BinarySearchFunc(a.words, ticket, func(w addressWord, t fsm.Ticket) int { return cmp.Or(cmp.Compare(w.ticket, t), -1) })
	return i
}

// hear takes a word. If that makes too many, it forgets the oldest that is not on the address in use.
func (a *ownAddresses) hear(word addressWord, inUse uint64) {
	earlier := a.find(word.hash)
	switch {
	case earlier >= 0 && a.words[earlier].ticket > word.ticket:
		return
	case earlier < 0 && word.ticket < a.floor:
		return
	}
	a.words = slices.Concat(a.words[:max(earlier, 0)], a.words[earlier+1:])
	a.words = slices.Insert(a.words, a.after(word.ticket), word)
	if len(a.words) <= AddressesMax {
		return
	}
	oldest := slices.IndexFunc(a.words, func(w addressWord) bool { return w.hash != inUse })
	a.floor = max(a.floor, a.words[oldest].ticket)
	a.words = slices.Delete(a.words, oldest, oldest+1)
}

// withdrawAll takes back every word up to a ticket.
func (a *ownAddresses) withdrawAll(ticket fsm.Ticket) {
	a.words, a.floor = slices.Clone(a.words[a.after(ticket):]), max(a.floor, ticket)
}

func (a *ownAddresses) erased() bool { return a.floor == afterErasure }

// MemberAddress is an address of a member.
type MemberAddress struct {
	Member model.MemberID
	// Digest is that of outbox.AddressOnly. In a withdrawal, zero stands for all of the member's addresses.
	Digest uint64
}

// Code implements codec.Value.
func (a *MemberAddress) Code(c *codec.Coder) {
	a.Member.Code(c)
	codec.Uint(c, &a.Digest)
}

// AddressWords is what one request says of the addresses of one shard's members.
type AddressWords struct {
	Ticket fsm.Ticket
	// Key is as in NumberRequest.
	Key [16]byte
	// Withdraw takes the word back, where otherwise it is given.
	Withdraw  bool
	Addresses []MemberAddress
}

// Code implements codec.Value.
func (r *AddressWords) Code(c *codec.Coder) {
	r.Ticket.Code(c)
	codec.Fixed(c, r.Key[:])
	codec.Bool(c, &r.Withdraw)
	codec.Slice(c, &r.Addresses)
}

// SetAddresses records the site's word that addresses are their members' own, or takes it back.
var SetAddresses = fsm.Command(90, func(s *Shard, at fsm.Stamp, r *AddressWords) (codec.Empty, error) {
	return codec.Empty{}, s.decided.Once(at, fsm.Step{Ticket: r.Ticket, Subject: addressesSubject}, func() error {
		if err := s.checkAddresses(r); err != nil {
			return err
		}
		s.passkeyUse.adoptKey(r.Key)
		for _, address := range r.Addresses {
			s.passkeyUse.hear(address, r.Ticket, !r.Withdraw)
		}
		for _, address := range r.Addresses {
			s.attribute(address.Member, at.AtMs)
		}
		return nil
	})
}).Since(model.Level4)

func (s *Shard) checkAddresses(r *AddressWords) error {
	if r.Key == (hashKey{}) {
		return fsm.Refuse(fsm.Invalid, "addresses need a key for their hashes")
	}
	for _, address := range r.Addresses {
		if address.Digest == 0 && !r.Withdraw {
			return fsm.Refuse(fsm.Invalid, "member %d's address is missing", address.Member)
		}
		if err := s.checkOwner(address.Member); err != nil {
			return err
		}
	}
	return nil
}

func (t *passkeyUseTable) hear(address MemberAddress, ticket fsm.Ticket, own bool) {
	row := t.row(address.Member)
	if address.Digest == 0 {
		row.own.withdrawAll(ticket)
		return
	}
	hash := t.hash(address.Member, outbox.Endpoint{Address: address.Digest}).Address
	row.own.hear(addressWord{hash, ticket, own}, row.endpoint.Address)
}

// seeEndpoint takes a torrent shard's word of where a passkey was used.
func (s *Shard) seeEndpoint(u *outbox.Usage, atMs int64) {
	wasOwned := s.passkeyUse.row(u.Member).owned()
	s.passkeyUse.seeEndpoint(u, atMs)
	if s.passkeyUse.row(u.Member).owned() != wasOwned {
		s.attribute(u.Member, atMs)
	}
}

// attribute tells a member's record whether its evidence is the owner's, if that is at the bar. Any other record
// hears with its next trial. A change is a step of the history, so that replay needs no address.
func (s *Shard) attribute(member model.MemberID, atMs int64) {
	row := s.accounts.find(member)
	if row == nil || row.standing != judge.Suspect {
		return
	}
	account, step := s.accounts.at(row), Step{Kind: StepNotOwned, AtMs: atMs}
	if s.passkeyUse.row(member).owned() {
		step.Kind = StepOwned
	}
	if account.Referral().StopsCredit() && s.take(&account, &step) {
		s.save(atMs, &account)
	}
}

// EraseAddresses forgets the hashes of members' addresses for good. A repeat changes nothing.
var EraseAddresses = fsm.Command(91, func(s *Shard, at fsm.Stamp, members *MemberIDs) (codec.Empty, error) {
	for _, member := range *members {
		if err := s.checkOwner(member); err != nil {
			return codec.Empty{}, err
		}
	}
	for _, member := range *members {
		row := s.passkeyUse.row(member)
		row.endpoint, row.own = outbox.Endpoint{}, ownAddresses{floor: afterErasure}
		s.concerns.erase(member)
		s.attribute(member, at.AtMs)
	}
	return codec.Empty{}, nil
}).Since(model.Level4)

// Addresses is what the shard knows of a member's addresses.
type Addresses struct {
	// Confirmed counts those that the site has confirmed, and InUse is set if the one that was last heard is among them.
	Confirmed uint64
	InUse     bool
	// Sole is as in conviction.PasskeyUse.
	Sole bool
}

// Code implements codec.Value.
func (a *Addresses) Code(c *codec.Coder) {
	codec.Uint(c, &a.Confirmed)
	codec.Flags(c, &a.InUse, &a.Sole)
}

// ReadAddresses describes a member's addresses.
var ReadAddresses = fsm.Query(90, func(s *Shard, member *model.MemberID) (a Addresses, _ error) {
	i, known := s.passkeyUse.find(*member)
	if !known {
		return a, nil
	}
	row := &s.passkeyUse.rows[i]
	for _, word := range row.own.words {
		if word.own {
			a.Confirmed++
		}
	}
	a.InUse, a.Sole = row.own.has(row.endpoint.Address), row.sole()
	return a, nil
}).Since(model.Level4)
