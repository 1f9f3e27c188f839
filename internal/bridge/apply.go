package bridge

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// requestsAtOnce bounds the single requests of one pass that are under way together.
	requestsAtOnce = 64
	// turnRowsMax keeps a call from waiting for long.
	turnRowsMax = 5000
)

// pass carries out one plan.
type pass struct {
	*reconciler
	readAtMs int64
	// unsent holds the torrents whose line is planned and has not been taken. A file would register them without their rules.
	unsent map[model.InfoHash]bool
}

// step is one part of a plan.
type step func(context.Context) error

// inTurns returns the step that sends rows, at most size in a turn.
func inTurns[T any](p *pass, rows []T, size int, send func(context.Context, recentCalls, []T) error) step {
	return func(ctx context.Context) error {
		for chunk := range slices.Chunk(rows, size) {
			err := p.inTurn(ctx, p.readAtMs, func(ctx context.Context, calls recentCalls) error { return send(ctx, calls, chunk) })
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// importInTurns is inTurns for an import. Each attempt to find a refused row has a turn of its own.
func importInTurns[T any](p *pass, rows []T, lineOf func(T) []byte, send func(context.Context, recentCalls, []T) error) step {
	return func(ctx context.Context) error {
		for chunk := range slices.Chunk(rows, turnRowsMax) {
			if err := importWhatFits(p.Bridge, chunk, lineOf, func(part []T) error { return inTurns(p, part, len(part), send)(ctx) }); err != nil {
				return err
			}
		}
		return nil
	}
}

func (p *pass) apply(ctx context.Context, plan *Plan) error {
	for i := range plan.Torrents {
		p.unsent[plan.Torrents[i].InfoHash] = true
	}
	var settings []Settings
	if plan.Settings != nil {
		settings = append(settings, *plan.Settings)
	}
	var refusals error
	for _, step := range []step{
		inTurns(p, plan.surrender, requestsAtOnce, p.surrenderPasskeys),
		importInTurns(p, plan.Members, Member.line, p.sendMembers),
		importInTurns(p, plan.Torrents, Torrent.line, p.sendTorrents),
		inTurns(p, plan.Tokens, tokensMax, p.sendTokens),
		inTurns(p, settings, 1, p.sendSettings),
		inTurns(p, plan.Disable, requestsAtOnce, p.disableMembers),
		inTurns(p, plan.Delete, requestsAtOnce, p.deleteTorrents),
		inTurns(p, plan.withhold, requestsAtOnce, p.withholdTorrents),
		func(ctx context.Context) error {
			return Together(plan.Files, func(t Torrent) error { return p.upload(ctx, &t) })
		},
	} {
		err := step(ctx)
		if _, refused := errors.AsType[*client.Error](err); err != nil && !refused {
			return err
		}
		refusals = errors.Join(refusals, err) // one holds up no other step
	}
	return refusals
}

// Together sends rows, some at a time.
func Together[T any](rows []T, send func(T) error) error {
	var requests errgroup.Group
	requests.SetLimit(requestsAtOnce)
	for _, row := range rows {
		requests.Go(func() error { return send(row) })
	}
	return requests.Wait()
}

func (p *pass) sendMembers(ctx context.Context, calls recentCalls, members []Member) error {
	var lines []byte
	members = slices.Clone(members)
	for i := range members {
		calls.overlay(MemberPath(members[i].ID), &members[i])
		lines = append(lines, members[i].line()...)
	}
	if err := p.API.Import(ctx, lines); err != nil {
		return err
	}
	for _, m := range members {
		p.taken[m.ID] = true
	}
	return nil
}

// presence is whether a torrent is deleted, as a call's note spells it.
type presence struct {
	Deleted bool `json:"deleted"`
}

// deleted reports whether a torrent is to be deleted, given what the site's table said.
func (c recentCalls) deleted(hash model.InfoHash, inTable bool) bool {
	torrent := presence{Deleted: !inTable}
	c.overlay(TorrentPath(hash), &torrent)
	return torrent.Deleted
}

func (p *pass) sendTorrents(ctx context.Context, calls recentCalls, torrents []Torrent) error {
	torrents = slices.DeleteFunc(slices.Clone(torrents), func(t Torrent) bool { return calls.deleted(t.InfoHash, true) })
	if len(torrents) == 0 {
		return nil
	}
	var lines []byte
	for _, t := range torrents {
		calls.overlay(TorrentPath(t.InfoHash), &t)
		lines = append(lines, t.line()...)
	}
	if err := p.API.Import(ctx, lines); err != nil {
		return err
	}
	for i := range torrents {
		delete(p.unsent, torrents[i].InfoHash)
	}
	return nil
}

func (p *pass) sendTokens(ctx context.Context, calls recentCalls, planned []Token) error {
	return p.putTokens(ctx, tokensToSend(calls, planned))
}

// tokensToSend lets a call cancel a removal, but makes no grant of it, since the token may have been spent meanwhile.
func tokensToSend(calls recentCalls, planned []Token) (tokens []Token) {
	for _, t := range planned {
		grants := !t.Remove
		calls.overlay(t.Path(), &t)
		// The site may delete a torrent's tokens before the torrent.
		if t.Remove && !calls.deleted(t.InfoHash, true) || !t.Remove && grants {
			tokens = append(tokens, t)
		}
	}
	return tokens
}

func (p *pass) sendSettings(ctx context.Context, calls recentCalls, settings []Settings) error {
	calls.overlay(SettingsPath, &settings[0])
	return p.Patch(ctx, SettingsPath, &settings[0])
}

func (p *pass) disableMembers(ctx context.Context, calls recentCalls, ids []uint64) error {
	return Together(ids, func(id uint64) error {
		m := Member{MemberRules: MemberRules{Disabled: true}}
		if calls.overlay(MemberPath(id), &m); !m.Disabled {
			return nil
		}
		return p.Patch(ctx, MemberPath(id), map[string]bool{"disabled": true})
	})
}

func (p *pass) deleteTorrents(ctx context.Context, calls recentCalls, hashes []model.InfoHash) error {
	return Together(hashes, func(hash model.InfoHash) error {
		if !calls.deleted(hash, false) {
			return nil
		}
		return p.deleteTorrent(ctx, hash, "")
	})
}

func (p *pass) withholdTorrents(ctx context.Context, calls recentCalls, hashes []model.InfoHash) error {
	return Together(hashes, func(hash model.InfoHash) error {
		if !calls.deleted(hash, false) {
			return nil
		}
		return p.Patch(ctx, TorrentPath(hash), map[string]string{"status": withheldStatus})
	})
}

// upload logs a file that cannot be used, once. Its torrent is served, but never audited.
func (p *pass) upload(ctx context.Context, t *Torrent) error {
	if p.unsent[t.InfoHash] {
		return nil
	}
	err := p.uploadFile(ctx, t)
	if err == nil || errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
		return err
	}
	p.WarnOnce(t.File, "a torrent's file cannot be used, so witnesses cannot audit it", "torrent", t.SiteID, "error", err)
	return nil
}
