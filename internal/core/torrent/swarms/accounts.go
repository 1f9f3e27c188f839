package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
)

// LoadAccount decodes p's account, which is valid until the next store.
func (s *Store) LoadAccount(p *Peer, k *account.Account) {
	mustBeWhole(k.Decode(s.Counters.Get(p)))
}

// PeekAccount decodes what account.DecodeHead does. Walks over a member's records use it, since a member can make each of them large.
func (s *Store) PeekAccount(p *Peer, k *account.Account) {
	mustBeWhole(k.DecodeHead(s.Counters.Get(p)))
}

// AccountBytes returns the size of p's account, by which the cost of LoadAccount goes.
func (s *Store) AccountBytes(p *Peer) int { return len(s.Counters.Get(p)) }

func mustBeWhole(err error) {
	if err != nil {
		panic("torrent: a peer's account is damaged: " + err.Error())
	}
}

// SaveAccount ends the use of k's counter. p must come from edit.
func (s *Store) SaveAccount(p *Peer, k *account.Account) {
	s.Counters.spare = k.Append(s.Counters.spare[:0], &s.Policy)
	s.Counters.Put(p, s.Counters.spare)
}

// KeyOf returns the key of p's account without decoding the rest.
func (s *Store) KeyOf(p *Peer) uint32 { return account.KeyIn(s.Counters.Get(p)) }

// IsInDoubt reports whether p's counter has begun, and has yet to go on from its heritage.
func (s *Store) IsInDoubt(p *Peer) bool { return account.InDoubt(s.Counters.Get(p)) }

// Counted returns where p's counters stand, at any feature level.
func (s *Store) Counted(p *Peer) account.Reading {
	if !s.Policy.Follows(model.CountByProof) {
		return s.Counters.reading(p)
	}
	reading, err := account.ReadingIn(s.Counters.Get(p))
	mustBeWhole(err)
	return reading
}
