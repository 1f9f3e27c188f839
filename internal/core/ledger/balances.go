package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Balances is SetBalances' request.
type Balances = codec.List[Balance, *Balance]

// Balance is what a member had at the previous tracker.
type Balance struct {
	Member     model.MemberID
	Uploaded   int64
	Downloaded int64
}

// Code implements codec.Value.
func (b *Balance) Code(c *codec.Coder) {
	b.Member.Code(c)
	codec.Int(c, &b.Uploaded)
	codec.Int(c, &b.Downloaded)
}

// SetBalances replaces opening balances, so that a rehearsed move can be made again.
var SetBalances = fsm.Command(4, func(s *Shard, at fsm.Stamp, balances *Balances) (codec.Empty, error) {
	if err := s.checkBalances(*balances); err != nil {
		return codec.Empty{}, err
	}
	for _, balance := range *balances {
		s.setBalance(at, balance)
	}
	return codec.Empty{}, nil
})

func (s *Shard) checkBalances(balances Balances) error {
	seen := map[model.MemberID]bool{}
	for _, balance := range balances {
		if err := s.checkOwner(balance.Member); err != nil {
			return err
		}
		if seen[balance.Member] {
			return fsm.Refuse(fsm.Invalid, "member %d has two balances", balance.Member)
		}
		seen[balance.Member] = true
	}
	return nil
}

func (s *Shard) setBalance(at fsm.Stamp, balance Balance) {
	account := s.accounts.get(balance.Member)
	if account.OpeningUploaded != balance.Uploaded || account.OpeningDownloaded != balance.Downloaded {
		account.OpeningUploaded, account.OpeningDownloaded = balance.Uploaded, balance.Downloaded
		s.save(at.AtMs, &account)
	}
}
