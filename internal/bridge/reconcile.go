package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// requestsAtOnce bounds the single requests of one pass that are under way together.
const requestsAtOnce = 64

// Plan is what it takes to make the tracker agree with the site.
type Plan struct {
	// Members are new or changed. The tracker shows no passkey or name in its list, so a
	// bridge's first pass sends every member. Unchanged counts those that seem to agree.
	Members   []Member
	Unchanged int
	Disable   []uint64
	Torrents  []Torrent
	Files     []Torrent
	Delete    []model.InfoHash
	Tokens    []Token
	Settings  *Settings
}

// String says what the plan would change.
func (p *Plan) String() string {
	return fmt.Sprintf("members to add or change: %d\nmembers whose passkey and name are sent again: %d\nmembers to disable, since the site lacks them: %d\n"+
		"torrents to add or change: %d\ntorrent files to upload: %d\ntorrents to delete, since the site lacks them: %d\n"+
		"freeleech tokens to grant or end: %d\nclient lists and multiplier rule change: %v\n",
		len(p.Members)-p.Unchanged, p.Unchanged, len(p.Disable), len(p.Torrents), len(p.Files), len(p.Delete), len(p.Tokens), p.Settings != nil)
}

// DryRun returns what the first pass would change. It changes nothing in the cluster or the database.
func (b *Bridge) DryRun(ctx context.Context) (*Plan, error) { return b.reconcile.plan(ctx) }

type reconciler struct {
	*Bridge
	// sent is each member as this process last sent it.
	sent map[uint64]Member

	mu     sync.Mutex
	warned map[string]bool // the files that could not be used
}

// run makes one pass.
func (r *reconciler) run(ctx context.Context) (*Plan, error) {
	plan, err := r.plan(ctx)
	if err != nil {
		return nil, err
	}
	// This comes after both sides were read, so it has every call that either may lack.
	recent, err := r.recentCalls(ctx)
	if err != nil {
		return nil, err
	}
	plan.leaveAlone(recent)
	for id := range r.sent {
		if len(recent) > 0 && recent[MemberPath(id)] {
			delete(r.sent, id) // the site may never save what its call said
		}
	}
	return plan, r.apply(ctx, plan)
}

func (r *reconciler) plan(ctx context.Context) (*Plan, error) {
	var plan Plan
	group, ctx := errgroup.WithContext(ctx)
	for _, part := range []func(context.Context, *Plan) error{r.planMembers, r.planTorrents, r.planTokens, r.planSettings} {
		group.Go(func() error { return part(ctx, &plan) })
	}
	return &plan, group.Wait()
}

// Each part reads the tracker before the site. The other way round, a row that was added
// in between would seem to have been removed from the site.

func (r *reconciler) planMembers(ctx context.Context, plan *Plan) error {
	type row struct {
		ID     uint64 `json:"id"`
		Erased bool   `json:"erased"`
		MemberRules
	}
	listed, err := list[row](ctx, r.Bridge, "/v1/members", "members")
	if err != nil {
		return err
	}
	members, err := r.site.Members(ctx, 0)
	if err != nil {
		return fmt.Errorf("reading the site's members: %w", err)
	}
	if len(members) == 0 && len(listed) > 0 {
		return errors.New("the site's database has no members and the tracker has some, so it is taken for the wrong one")
	}
	tracked := make(map[uint64]row, len(listed))
	for _, m := range listed {
		tracked[m.ID] = m
	}
	for _, m := range members {
		known, isKnown := tracked[m.ID]
		delete(tracked, m.ID)
		agrees := isKnown && known.MemberRules == m.MemberRules
		// A member that is disabled and unknown needs no row, and often has no passkey.
		if known.Erased || !isKnown && m.Disabled || r.sent[m.ID] == m && (agrees || !isKnown && len(m.Passkey) != len(model.Passkey{})) {
			continue
		}
		plan.Members = append(plan.Members, m)
		if agrees {
			plan.Unchanged++
		}
	}
	for id, m := range tracked {
		if !m.Disabled && !m.Erased {
			plan.Disable = append(plan.Disable, id)
		}
	}
	return nil
}

func (r *reconciler) planTorrents(ctx context.Context, plan *Plan) error {
	type row struct {
		Torrent
		Deleted bool `json:"deleted"`
		HasFile bool `json:"has_file"`
	}
	listed, err := list[row](ctx, r.Bridge, "/v1/torrents", "torrents")
	if err != nil {
		return err
	}
	torrents, err := r.site.Torrents(ctx, 0)
	if err != nil {
		return fmt.Errorf("reading the site's torrents: %w", err)
	}
	tracked, seen := make(map[model.InfoHash]row, len(listed)), make(map[model.InfoHash]bool, len(torrents))
	for _, t := range listed {
		t.Status = cmp.Or(t.Status, Approved)
		tracked[t.InfoHash] = t
	}
	for _, t := range torrents {
		if seen[t.InfoHash] {
			continue
		}
		seen[t.InfoHash] = true
		known, isKnown := tracked[t.InfoHash]
		t.Name = cmp.Or(oneLine(t.Name), known.Name)
		if !isKnown || known.Deleted || known.TorrentRules != t.TorrentRules || !known.HasFile && known.Size != max(1, t.Size) {
			plan.Torrents = append(plan.Torrents, t)
		}
		if !known.HasFile || known.Deleted {
			plan.Files = append(plan.Files, t)
		}
	}
	for _, t := range listed {
		if !t.Deleted && !seen[t.InfoHash] {
			plan.Delete = append(plan.Delete, t.InfoHash)
		}
	}
	return nil
}

func (r *reconciler) planTokens(ctx context.Context, plan *Plan) error {
	listed, err := r.TrackerTokens(ctx)
	if err != nil {
		return err
	}
	tokens, err := r.site.Tokens(ctx)
	if err != nil {
		return fmt.Errorf("reading the site's tokens: %w", err)
	}
	stale := make(map[string]Token, len(listed))
	for _, token := range listed {
		stale[token.Path()] = token
	}
	for _, token := range tokens {
		if stale[token.Path()] != token {
			plan.Tokens = append(plan.Tokens, token)
		}
		delete(stale, token.Path())
	}
	for _, token := range stale {
		token.Remove = true
		plan.Tokens = append(plan.Tokens, token)
	}
	return nil
}

func (r *reconciler) planSettings(ctx context.Context, plan *Plan) error {
	has, err := r.Rules(ctx)
	if err != nil {
		return err
	}
	wants, err := r.site.Settings(ctx)
	if err != nil {
		return fmt.Errorf("reading the site's client list: %w", err)
	}
	if !slices.Equal(has.Clients, wants.Clients) || !slices.Equal(has.DeniedClients, wants.DeniedClients) || has.Multipliers != wants.Multipliers {
		plan.Settings = &wants
	}
	return nil
}

func (p *Plan) leaveAlone(recent map[string]bool) {
	p.Members = slices.DeleteFunc(p.Members, func(m Member) bool { return recent[MemberPath(m.ID)] })
	p.Disable = slices.DeleteFunc(p.Disable, func(id uint64) bool { return recent[MemberPath(id)] })
	p.Torrents = slices.DeleteFunc(p.Torrents, func(t Torrent) bool { return recent[TorrentPath(t.InfoHash)] })
	p.Delete = slices.DeleteFunc(p.Delete, func(hash model.InfoHash) bool { return recent[TorrentPath(hash)] })
	p.Tokens = slices.DeleteFunc(p.Tokens, func(token Token) bool { return recent[token.Path()] })
	if recent[SettingsPath] {
		p.Settings = nil
	}
}

func (r *reconciler) apply(ctx context.Context, plan *Plan) error {
	lines := make([][]byte, 0, len(plan.Members)+len(plan.Torrents))
	for _, m := range plan.Members {
		lines = append(lines, m.line())
	}
	for _, t := range plan.Torrents {
		lines = append(lines, t.line())
	}
	if err := r.importLines(ctx, lines); err != nil {
		return err
	}
	for _, m := range plan.Members {
		r.sent[m.ID] = m
	}
	var requests errgroup.Group
	requests.SetLimit(requestsAtOnce)
	requests.Go(func() error { return r.putTokens(ctx, plan.Tokens) })
	if plan.Settings != nil {
		requests.Go(func() error { return r.Patch(ctx, SettingsPath, plan.Settings) })
	}
	for _, id := range plan.Disable {
		requests.Go(func() error { return r.Patch(ctx, MemberPath(id), map[string]bool{"disabled": true}) })
	}
	for _, hash := range plan.Delete {
		requests.Go(func() error { return r.deleteTorrent(ctx, hash, "") })
	}
	for i := range plan.Files {
		requests.Go(func() error { return r.uploadOrWarn(ctx, &plan.Files[i]) })
	}
	return requests.Wait()
}

// uploadOrWarn logs a file that cannot be used, once. Its torrent is served, but never audited.
func (r *reconciler) uploadOrWarn(ctx context.Context, t *Torrent) error {
	err := r.uploadFile(ctx, t)
	if err == nil || errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.warned[t.File] {
		r.warned[t.File] = true
		r.Log.Warn("a torrent's file cannot be used, so witnesses cannot audit it", "torrent", t.SiteID, "error", err)
	}
	return nil
}
