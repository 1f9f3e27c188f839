package bridge

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"slices"
)

// A token that the site has and the tracker lacks was either never granted, or is spent and its row not yet ended.
// So a pass says when each was bought, and the tracker ignores one that it has seen spent. A call needs no
// date, and could have none: the site makes it once, before it writes the row.

// mayBeSpent reports whether a planned token is a grant that the tracker may have had already.
func (t Token) mayBeSpent() bool { return t.EndsAtSnatch && !t.Remove && t.ExpiresAtMs == 0 }

// dropTokensOfRefusedSnatches takes out the grants whose rows a transfer that waits in lanternhold_refused may end.
// A restored tracker may not know that they are spent.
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

// SpentTokens is a Site whose table keeps the rows of spent tokens.
type SpentTokens interface {
	// Spent returns those of some members.
	Spent(ctx context.Context, members []uint64) ([]Token, error)
}

// findSpentTokens takes the removals whose row says that they are spent out of what may wait for approval. A restore brings many back at once.
func (r *reconciler) findSpentTokens(ctx context.Context, plan *Plan) error {
	site, keeps := r.site.(SpentTokens)
	var members []uint64
	for _, t := range plan.Tokens {
		if t.Remove && keeps {
			members = append(members, t.Member)
		}
	}
	slices.Sort(members)
	plan.spent = map[string]bool{}
	for chunk := range slices.Chunk(slices.Compact(members), tokensMax) {
		tokens, err := site.Spent(ctx, chunk)
		if err != nil {
			return err
		}
		for _, t := range tokens {
			plan.spent[t.Path()] = true
		}
	}
	return nil
}
