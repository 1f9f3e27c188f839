package bridge

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	// A pass needs approval to remove more than removalsFree rows of a table, if they are also over removalsPercentMax of it.
	removalsFree       = 100
	removalsPercentMax = 5
	// settledPasses is the mark that counts the passes that held no removal back.
	settledPasses = "settled_passes"
	// secondLookAfter is chosen, above the time between two statements of a dump.
	secondLookAfter = 5 * time.Second
)

// The kinds of removal, as the operator names them.
const (
	membersKind     = "members"
	torrentsKind    = "torrents"
	tokensKind      = "tokens"
	freeleechesKind = "freeleeches"
	featuresKind    = "features"
)

// removal is how many rows of one table a plan deletes or disables, of those that the tracker serves.
type removal struct{ rows, of int }

func (r removal) isLarge() bool { return r.rows > removalsFree && r.rows*100 > r.of*removalsPercentMax }

// coveredBy allows for the site's ordinary deletions since the operator looked.
func coveredBy(rows, approved int64) bool { return rows <= approved+removalsFree }

// waits reports whether a removal must be left undone, given what was asked at the last pass.
func (r removal) waits(last approval) bool {
	if r.rows == 0 || last.approved.Valid && coveredBy(int64(r.rows), last.approved.Int64) {
		return false
	}
	// A table that is being loaded lacks few rows near the end, but never the same number for long.
	stillChanging := last.asked.Valid && last.asked.Int64 != int64(r.rows)
	return r.isLarge() || stillChanging
}

// guardedTable is one kind of removal in a plan.
type guardedTable struct {
	removal
	kind, verb string
	// spare takes the removals out of the plan.
	spare func()
}

func (g *guardedTable) request() *Request {
	return &Request{g.kind, int64(g.rows), fmt.Sprintf("the site's tables would %s %d of the tracker's %d %s", g.verb, g.rows, g.of, g.kind)}
}

// guarded returns the plan's removals. A row that is switched off counts like one that is gone,
// since that is what the loss of another table can look like, such as UNIT3D's groups.
func (p *Plan) guarded() []guardedTable {
	disables := func(m Member) bool { return m.Disabled && p.served.members[m.ID] }
	withdraws := func(t Torrent) bool { return t.Status != Approved && p.served.torrents[t.InfoHash] }
	ends := func(t Token) bool { return t.Remove && !p.spent[t.Path()] }
	return []guardedTable{
		{removal{len(p.Disable) + count(p.Members, disables), len(p.served.members)}, membersKind, "disable", func() {
			p.Disable, p.Members = nil, slices.DeleteFunc(p.Members, disables)
		}},
		{removal{len(p.Delete) + count(p.Torrents, withdraws), len(p.served.torrents)}, torrentsKind, "unregister", func() {
			p.Delete, p.Torrents = nil, slices.DeleteFunc(p.Torrents, withdraws)
		}},
		{removal{count(p.Tokens, ends), p.trackedTokens}, tokensKind, "end", func() { p.Tokens = slices.DeleteFunc(p.Tokens, ends) }},
		{p.freeMembers.removal(), freeleechesKind, "end", func() {
			for i := range p.Members {
				p.freeMembers.spare(p.Members[i].ID, &p.Members[i].Percentages)
			}
		}},
		{p.freeTorrents.removal(), featuresKind, "end", func() {
			for i := range p.Torrents {
				p.freeTorrents.spare(p.Torrents[i].InfoHash, &p.Torrents[i].Percentages)
			}
		}},
	}
}

// needsSecondLook reports whether the plan changes a client list, or has removals that are too few to wait for approval.
// Either may come from a table that is being loaded.
func (p *Plan) needsSecondLook() bool {
	return p.clientsChange || slices.ContainsFunc(p.guarded(), func(table guardedTable) bool { return table.rows > 0 && !table.isLarge() })
}

// lookAgain makes a new plan after a pause, and notes which tables have regained a row meanwhile.
func (r *reconciler) lookAgain(ctx context.Context, first *Plan) (*Plan, error) {
	if !sleep.For(ctx, min(secondLookAfter, r.ReconcileEvery)) {
		return nil, ctx.Err()
	}
	plan, err := r.read(ctx)
	if err != nil {
		return nil, err
	}
	if plan.clientsChange && (first.Settings == nil || !plan.Settings.sameClients(first.Settings)) {
		plan.Settings = nil // a list is still changing, so it is left to the next pass
	}
	plan.refilling = map[string]bool{
		membersKind:     slices.ContainsFunc(first.Disable, func(id uint64) bool { return plan.enabled[id] }),
		torrentsKind:    slices.ContainsFunc(first.Delete, func(hash model.InfoHash) bool { return plan.listed[hash] }),
		tokensKind:      slices.ContainsFunc(first.Tokens, func(t Token) bool { return t.Remove && plan.granted[t.Path()] }),
		freeleechesKind: plan.freeMembers.regainedSince(&first.freeMembers),
		featuresKind:    plan.freeTorrents.regainedSince(&first.freeTorrents),
	}
	return plan, nil
}

func count[T any](rows []T, counts func(T) bool) (n int) {
	for _, row := range rows {
		if counts(row) {
			n++
		}
	}
	return n
}

// holdRemovals takes the removals that must wait out of a plan, and asks for their approval. It returns the kinds that go ahead.
func (r *reconciler) holdRemovals(ctx context.Context, plan *Plan) (cleared []string, held bool, _ error) {
	err := r.transact(ctx, func(tx *Tx) {
		for _, table := range plan.guarded() {
			last := tx.approval(table.kind)
			if refilling := table.rows > 0 && plan.refilling[table.kind]; !refilling && !table.waits(last) {
				cleared, plan.approved[table.kind] = append(cleared, table.kind), last.approved.Valid
				continue
			}
			request := table.request()
			tx.ask(request, last)
			table.spare()
			held = true
			r.Log.Warn("removals are stopped until the site's table is whole again or the operator approves", "reason", request.What, "approve", request.Command())
		}
	})
	return cleared, held, err
}

// closeRequests follows a pass that was carried out, so an approval serves once.
func (r *reconciler) closeRequests(ctx context.Context, cleared []string, held bool) error {
	return r.transact(ctx, func(tx *Tx) {
		for _, kind := range cleared {
			tx.stopAsking(kind)
		}
		if !held {
			tx.Exec("UPDATE lanternhold_marks SET value = value + 1 WHERE name = ?", settledPasses)
		}
	})
}
