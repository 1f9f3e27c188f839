package ledger

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Circle is a member and the few accounts that take nearly all of its upload.
type Circle struct {
	Member model.MemberID `json:"member"`
	ruling.Circle
}

// Code implements codec.Value.
func (c *Circle) Code(coder *codec.Coder) {
	c.Member.Code(coder)
	c.Circle.Code(coder)
}

type circlePage = Page[Circle, *Circle]

// listCircles pages through the circles that look closed from their uploader's side.
var listCircles = fsm.Query(80, func(s *Shard, from *Count) (page circlePage, _ error) {
	page.fill(s.accounts.rows, uint64(*from), func(next uint64) bool { return next-uint64(*from) == sweepRowsMax }, func(row *row) {
		if row.noCircle {
			return
		}
		account := s.accounts.at(row)
		circle := account.Circle()
		row.noCircle = !circle.Closed()
		if !row.noCircle {
			page.Items = append(page.Items, Circle{account.Member, circle})
		}
	})
	return page, nil
}).Since(model.Level2)

// readDownloads returns how much each member has downloaded, in the order asked.
var readDownloads = fsm.Query(81, func(s *Shard, members *MemberIDs) (codec.List[Count, *Count], error) {
	downloads := make([]Count, len(*members))
	for i, member := range *members {
		downloads[i] = Count(s.accounts.get(member).Downloaded)
	}
	return downloads, nil
}).Since(model.Level2)

// ClosedCircles lists the closed circles of all shards, the largest first. They must be at feature level 2.
func ClosedCircles(caller fsm.Caller, layout fsm.Layout) ([]Circle, error) {
	var circles []Circle
	for _, group := range layout.MemberGroups() {
		found, err := ReadPages(func(from uint64) (circlePage, error) { return listCircles.Call(caller, group, new(Count(from))) })
		if err != nil {
			return nil, err
		}
		circles = append(circles, found...)
	}
	downloaded, err := takersDownloads(caller, layout, circles)
	if err != nil {
		return nil, err
	}
	for i := range circles {
		circles[i].Takers = slices.DeleteFunc(circles[i].Takers, func(t ruling.Taker) bool { return !t.Dependent(downloaded[t.Member]) })
	}
	circles = slices.DeleteFunc(circles, func(c Circle) bool { return !c.Closed() })
	slices.SortFunc(circles, func(a, b Circle) int {
		return cmp.Or(cmp.Compare(b.Taken(), a.Taken()), cmp.Compare(a.Member, b.Member))
	})
	return circles, nil
}

func takersDownloads(caller fsm.Caller, layout fsm.Layout, circles []Circle) (map[model.MemberID]int64, error) {
	byShard := make([]MemberIDs, layout.MemberShards)
	for _, circle := range circles {
		for _, taker := range circle.Takers {
			i := layout.MemberGroup(taker.Member).Index()
			byShard[i] = append(byShard[i], taker.Member)
		}
	}
	downloaded := map[model.MemberID]int64{}
	for i, group := range layout.MemberGroups() {
		for members := range slices.Chunk(byShard[i], PageRowsMax) {
			amounts, err := readDownloads.Call(caller, group, &members)
			if err != nil {
				return nil, err
			}
			for j, amount := range amounts {
				downloaded[members[j]] = int64(amount)
			}
		}
	}
	return downloaded, nil
}
