package bridge

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A token that the site has and the tracker lacks was either never granted, or is spent
// and its row not yet ended. Only the feed can tell.

const (
	// spendingSpreadTime is the age from which the API promises an announce in a feed that is not delayed.
	spendingSpreadTime = 5 * time.Second
	// feedWaitMax is how long a pass waits for the feed. The grants are otherwise left to the next.
	feedWaitMax = spendingSpreadTime + 8*time.Second
	// callUnderWayMs is how long after its note a call may still reach the tracker. It outlasts an election.
	callUnderWayMs = 5000
)

// mayBeSpent reports whether a planned token is a grant that the tracker may have had already.
func (t Token) mayBeSpent() bool { return t.EndsAtSnatch && !t.Remove && t.ExpiresAtMs == 0 }

// dropSpentTokens takes out of a plan each grant that the site no longer has once the feed is written.
func (r *reconciler) dropSpentTokens(ctx context.Context, plan *Plan) error {
	// This first look only spares each pass the wait, for as long as a snatch is refused.
	if err := r.dropTokensOfRefusedSnatches(ctx, plan); err != nil || !slices.ContainsFunc(plan.Tokens, Token.mayBeSpent) {
		return err
	}
	unspent := map[Token]bool{}
	if r.awaitFeed(ctx, time.Now().Add(spendingSpreadTime)) {
		// A snatch that is written after this has ended its token's row.
		if err := r.dropTokensOfRefusedSnatches(ctx, plan); err != nil {
			return err
		}
		tokens, err := r.site.Tokens(ctx)
		if err != nil {
			return err
		}
		for _, t := range tokens {
			unspent[t] = true
		}
	} else if r.movingIn {
		return nil // this pass ends the move after a restore, and must leave no token out
	}
	plan.Tokens = slices.DeleteFunc(plan.Tokens, func(t Token) bool { return t.mayBeSpent() && !unspent[t] })
	return nil
}

// dropTokensOfRefusedSnatches takes out the grants whose rows a transfer that waits in lanternhold_refused may end.
func (r *reconciler) dropTokensOfRefusedSnatches(ctx context.Context, plan *Plan) error {
	if !slices.ContainsFunc(plan.Tokens, Token.mayBeSpent) {
		return nil
	}
	spent := map[string]bool{}
	err := Each(ctx, r.DB, `SELECT content FROM lanternhold_refused WHERE kind = 'transfer'
		AND (content LIKE '%"token_spent":true%' OR content LIKE '%"snatched":true%')`, func(rows *sql.Rows) error {
		var content []byte
		var t Transfer
		err := errors.Join(rows.Scan(&content), json.Unmarshal(content, &t))
		spent[new(Token{Member: t.Member, InfoHash: t.InfoHash}).Path()] = true
		return err
	})
	plan.Tokens = slices.DeleteFunc(plan.Tokens, func(t Token) bool { return t.mayBeSpent() && spent[t.Path()] })
	return err
}

// awaitFeed reports whether this bridge has soon read the feed to its end, in a round that began after a time.
func (b *Bridge) awaitFeed(ctx context.Context, after time.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, feedWaitMax)
	defer cancel()
	for {
		if at := b.feedReadAt.Load(); at != nil && at.After(after) {
			return true
		}
		if !sleep.For(ctx, exportEvery/10) {
			return false
		}
	}
}
