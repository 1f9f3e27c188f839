package gazelle

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/bridge"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// The site caches a member's tokens for an hour. Meanwhile it would call a torrent free whose token has ended, and sell
// no new one. Its callback for Ocelot drops that cache. A member waits in lanternhold_uncached until the site has answered.

const (
	// noTorrent stands in the callback for the token's own torrent, for which the member may have bought another since.
	noTorrent = 1<<31 - 1
	// callbackMembersMax keeps the request's line short.
	callbackMembersMax = 100
	callbackWaitMax    = 10 * time.Second
)

// noteEndedTokens comes after the staged transfers have ended their tokens.
func (s *Site) noteEndedTokens(tx *bridge.Tx) {
	if s.URL != nil {
		tx.Exec(`INSERT INTO lanternhold_uncached (member_id) SELECT DISTINCT x.member_id FROM lanternhold_spent x
			STRAIGHT_JOIN users_freeleeches f FORCE INDEX (PRIMARY) ON f.UserID = x.member_id AND f.TorrentID = x.torrent WHERE f.Expired`)
	}
}

// Work implements bridge.Site.
func (s *Site) Work(ctx context.Context) {
	if s.URL == nil {
		s.WarnOnce("", "without --site-url the site shows a token for up to an hour after it has ended")
		return
	}
	for pause := time.Second; sleep.For(ctx, pause); {
		pause = time.Second
		if err := s.dropCachedTokens(ctx); err != nil {
			s.Warn(ctx, "the site was not told of ended tokens; trying again", err)
			pause = s.ReconcileEvery
		}
	}
}

func (s *Site) dropCachedTokens(ctx context.Context) error {
	waiting, err := bridge.All(ctx, s.DB, "SELECT n, member_id FROM lanternhold_uncached ORDER BY n LIMIT ?",
		func(row *[2]uint64) []any { return []any{&row[0], &row[1]} }, callbackMembersMax)
	if err != nil || len(waiting) == 0 {
		return err
	}
	var numbers, tokens []string
	for _, row := range waiting {
		numbers, tokens = append(numbers, fmt.Sprint(row[0])), append(tokens, fmt.Sprintf("%d:%d", row[1], noTorrent))
	}
	if err := s.callBack(ctx, strings.Join(tokens, ",")); err != nil {
		return err
	}
	_, err = s.DB.ExecContext(ctx, "DELETE FROM lanternhold_uncached WHERE n IN ("+strings.Join(numbers, ",")+")")
	return err
}

// callBack follows no redirect and returns no URL, since that holds the site's key.
func (s *Site) callBack(ctx context.Context, tokens string) error {
	target := s.URL.JoinPath("tools.php")
	target.RawQuery = url.Values{"key": {s.SiteKey}, "action": {"ocelot"}, "type": {"expiretoken"}, "tokens": {tokens}}.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return errors.New("--site-url makes no request")
	}
	caller := http.Client{Timeout: callbackWaitMax, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := caller.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s, and takes the call only from the address in TRACKER_HOST", response.Status)
	}
	return nil
}
