package ledger

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// RankedMax is the size of a page of a ranking.
const RankedMax = 200

// Rank is a member's place in a ranking.
type Rank struct {
	Member model.MemberID
	Amount int64
}

// Code implements codec.Value.
func (r *Rank) Code(c *codec.Coder) {
	r.Member.Code(c)
	codec.Int(c, &r.Amount)
}

// Compare puts the larger amount first.
func (r Rank) Compare(other Rank) int {
	if r.Amount != other.Amount {
		return cmp.Compare(other.Amount, r.Amount)
	}
	return cmp.Compare(r.Member, other.Member)
}

// RankingRequest asks for the members with the most held bytes, or with the most seeding time that is not verified.
type RankingRequest struct {
	BySeeding bool
	// Standings has a bit for each that is wanted.
	Standings uint8
	// Only the ranks after After and before Before are wanted. Either may be zero.
	After, Before Rank
	From          uint64 // the previous Ranking's Next
}

// Code implements codec.Value.
func (r *RankingRequest) Code(c *codec.Coder) {
	codec.Bool(c, &r.BySeeding)
	codec.Uint(c, &r.Standings)
	r.After.Code(c)
	r.Before.Code(c)
	codec.Uint(c, &r.From)
}

// StandingBit returns a standing's bit in RankingRequest.Standings.
func StandingBit(standing judge.Standing) uint8 { return 1 << standing }

// Ranking is the first ranks of some rows, and how many of those rows have any amount and how much, whatever their rank.
type Ranking struct {
	Page[Rank, *Rank]
	Count, Sum int64
}

// Code implements codec.Value.
func (r *Ranking) Code(c *codec.Coder) {
	r.Page.Code(c)
	codec.Int(c, &r.Count)
	codec.Int(c, &r.Sum)
}

// Add joins the ranking of other rows, and keeps one more than a page.
func (r *Ranking) Add(other *Ranking) {
	r.Items, r.Count, r.Sum = append(r.Items, other.Items...), r.Count+other.Count, model.Add(r.Sum, other.Sum)
	r.trim()
}

func (r *Ranking) trim() {
	slices.SortFunc(r.Items, Rank.Compare)
	r.Items = r.Items[:min(len(r.Items), RankedMax+1)]
}

// The most rows that one query reads, which takes about a millisecond. Seeding time has to be decoded.
const heldRowsMax, seedingRowsMax = 20_000, 2500

var readRanking = fsm.Query(161, func(s *Shard, r *RankingRequest) (ranking Ranking, _ error) {
	rowsMax, account := uint64(heldRowsMax), new(Account)
	if r.BySeeding {
		rowsMax = seedingRowsMax
	}
	ranking.fill(s.accounts.rows, r.From, func(next uint64) bool { return next-r.From == rowsMax }, func(row *row) {
		rank := Rank{row.member, row.judgedHeld}
		if r.Standings&StandingBit(row.standing) == 0 {
			return
		}
		if r.BySeeding {
			s.accounts.totalsAt(row, account)
			rank.Amount = account.SeededMs - account.Storage.VerifiedMs
		}
		if rank.Amount <= 0 {
			return
		}
		ranking.Count, ranking.Sum = ranking.Count+1, model.Add(ranking.Sum, rank.Amount)
		if (r.After == Rank{} || rank.Compare(r.After) > 0) && (r.Before == Rank{} || rank.Compare(r.Before) < 0) {
			ranking.Items = append(ranking.Items, rank)
		}
		if len(ranking.Items) == 4*RankedMax {
			ranking.trim()
			r.Before = ranking.Items[RankedMax]
		}
	})
	ranking.trim()
	return ranking, nil
}).Since(model.Level(model.StaffReleases))

// ReadRanking reads all of a shard's rows, a part at a time.
func ReadRanking(caller fsm.Caller, shard fsm.Group, request RankingRequest) (all Ranking, _ error) {
	for {
		part, err := readRanking.Call(caller, shard, &request)
		if all.Add(&part); err != nil || part.Next == 0 {
			return all, err
		}
		if request.From = part.Next; len(all.Items) > RankedMax {
			request.Before = all.Items[RankedMax]
		}
	}
}
