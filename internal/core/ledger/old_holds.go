package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Feature levels 1 to 3 did not always keep the torrents of withheld bytes, so the holds have those under none. Under
// model.OldHoldsNamed one pass over the members reads them from the history. They serve only to name later transfers,
// so no price depends on them, and replay needs none.

// oldHolds has the torrents of the bytes that the holds have under none.
type oldHolds struct {
	byMember map[model.MemberID]holds
	// next is the row that the pass has reached, until it is done.
	next uint64
	done bool
}

func (o *oldHolds) Code(c *codec.Coder) {
	codec.Map(c, &o.byMember, codec.Uint[model.MemberID], func(c *codec.Coder, h *holds) { h.code(c) })
	codec.Uint(c, &o.next)
	codec.Bool(c, &o.done)
}

func (o *oldHolds) keep(member model.MemberID, h holds) {
	switch {
	case h.empty():
		delete(o.byMember, member)
	case o.byMember == nil:
		o.byMember = map[model.MemberID]holds{member: h}
	default:
		o.byMember[member] = h
	}
}

func (s *Shard) seeksOldHolds() bool {
	return !s.oldHolds.done && s.policy().Follows(model.OldHoldsNamed) && !s.policies[0].Follows(model.TotalsByTorrent)
}

// oldHolder is the pass's next member with such bytes, or else only says how far the pass has come.
type oldHolder struct {
	from, to uint64 // the rows
	member   model.MemberID
	last     Position
	// unpaid is what its history shows of the claims of those levels, less what later steps have backed.
	unpaid holdList
}

func (h *oldHolder) Code(c *codec.Coder) {
	codec.Uint(c, &h.from)
	codec.Uint(c, &h.to)
	h.member.Code(c)
	h.last.Code(c)
	codec.Slice(c, (*[]hold)(&h.unpaid))
}

func (l holdList) namedBytes() (sum int64) {
	for i := range l {
		if l[i].hash != (model.InfoHash{}) {
			sum += l[i].bytes
		}
	}
	return sum
}

func (s *Shard) unnamed(account *Account) (held, lost int64) {
	named := s.holds[account.Member]
	return account.JudgedHeld() - named.held.namedBytes(), account.Lost() - named.lost.namedBytes()
}

var nextOldHolder = fsm.Query(247, func(s *Shard, _ *codec.Empty) (oldHolder, error) {
	next := oldHolder{from: s.oldHolds.next, to: s.oldHolds.next}
	for end := min(next.from+sweepRowsMax, uint64(len(s.accounts.rows))); next.to < end && next.member == 0; next.to++ {
		account := s.accounts.at(&s.accounts.rows[next.to])
		if held, lost := s.unnamed(&account); held > 0 || lost > 0 {
			next.member, next.last = account.Member, account.Last
		}
	}
	return next, nil
}).Since(model.Level(model.OldHoldsNamed))

// nameOldHolds does nothing if the member has had a step since its history was read.
var nameOldHolds = fsm.Command(244, func(s *Shard, _ fsm.Stamp, r *oldHolder) (codec.Empty, error) {
	account := s.accounts.get(r.member)
	if r.from != s.oldHolds.next || account.Last != r.last {
		return codec.Empty{}, nil
	}
	s.oldHolds.next, s.oldHolds.done = r.to, r.to >= uint64(len(s.accounts.rows))
	named := s.holds[r.member]
	for _, known := range slices.Concat(named.held, named.lost) {
		r.unpaid.takeIf(nil, known.bytes, func(h *hold) bool { return h.hash == known.hash && h.windowMs == known.windowMs })
	}
	// All else that was paid or forfeited was the oldest.
	held, lost := s.unnamed(&account)
	r.unpaid.takeIf(nil, r.unpaid.bytes()-held-lost, anyHold)
	forfeited := r.unpaid.takeIf(nil, r.unpaid.bytes()-held, anyHold)
	s.oldHolds.keep(r.member, holds{held: merged(r.unpaid), lost: merged(forfeited)})
	return codec.Empty{}, nil
}).Since(model.Level(model.OldHoldsNamed))

func merged(list holdList) holdList {
	b := bookOf(nil)
	for _, h := range list {
		b.add(h, false)
	}
	return b.live()
}

// seekOldHolds takes the pass one member further.
func seekOldHolds(caller fsm.Caller, group fsm.Group) error {
	holder, err := nextOldHolder.Call(caller, group, &codec.Empty{})
	for request := (HistoryRequest{Member: holder.member}); err == nil && request.After < holder.last; {
		var page HistoryPage
		if page, err = History.Call(caller, group, &request); len(page.Steps) == 0 {
			break
		}
		for i := range page.Steps {
			request.After = page.Steps[i].Position
			holder.follow(&page.Steps[i].Step, policyAt(page.Policies, page.Steps[i].PolicyRevision))
		}
	}
	if err == nil {
		holder.unpaid = merged(holder.unpaid)
		_, err = nameOldHolds.Call(caller, group, &holder)
	}
	return err
}

func (h *oldHolder) follow(step *Step, policy *model.Policy) {
	if step.Kind == StepPardon && step.Unpaid.Bytes == 0 {
		h.unpaid = nil
	}
	if step.Finding.Released > 0 {
		h.unpaid.takeReleased(&step.Finding, step.Outcome.Later.Credited)
	}
	if bytes := step.Finding.Claimed - step.Outcome.Credit.Credited; bytes > 0 && policy != nil && !policy.Follows(model.TotalsByTorrent) {
		h.unpaid = append(h.unpaid, step.hold(bytes))
	}
}

// name gives a step's transfers of such bytes their torrents. Their doubt falls where it was counted, which is under none.
func (o *oldHolds) name(member model.MemberID, step *Step, transfers []Transfer) []Transfer {
	old, found := o.byMember[member]
	if !found {
		return transfers
	}
	credited := step.Outcome.Later.Credited
	for i := range len(transfers) {
		switch t := transfers[i]; {
		case t.InfoHash != model.InfoHash{}:
			credited += t.JudgedHeld
		case t.JudgedHeld < 0 && credited > 0: // the credits come first
			credited += t.JudgedHeld
			old.held.takeReleased(&step.Finding, -t.JudgedHeld-t.Credited) // which nameReleased has named
			paid := old.held.takeReleased(&step.Finding, t.Credited)
			transfers = spread(transfers, i, old.held.takeIf(paid, t.Credited-paid.bytes(), anyHold))
		case t.JudgedHeld < 0:
			old.lost = append(old.lost, old.held.takeIf(nil, -t.JudgedHeld, anyHold)...)
		case t.Awarded > 0:
			transfers = spread(transfers, i, old.lost.takeIf(nil, model.Scale(old.lost.bytes(), t.Awarded, max(t.Awarded, old.lost.worth())), anyHold))
		}
	}
	o.keep(member, old)
	return transfers
}

// spread moves the credit and the award of a transfer to the parts that it has paid, by their worth.
func spread(transfers []Transfer, i int, parts holdList) []Transfer {
	lacking := max(0, transfers[i].Credited-parts.bytes())
	worth := model.Add(parts.worth(), lacking)
	for _, part := range parts {
		unnamed := &transfers[i].Amounts
		share := Amounts{Credited: min(unnamed.Credited, part.bytes), Awarded: model.Scale(unnamed.Awarded, part.weighted, max(1, worth))}
		unnamed.Credited, unnamed.Awarded, worth = unnamed.Credited-share.Credited, unnamed.Awarded-share.Awarded, worth-part.weighted
		transfers = append(transfers, Transfer{InfoHash: part.hash, WindowStartMs: part.windowMs, Amounts: share})
	}
	return transfers
}
