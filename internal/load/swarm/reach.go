package swarm

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// hashesPerScrape is chosen to be within any tracker's limit.
const hashesPerScrape = 32

// CheckReach fails unless every node answers this machine and knows its share of the torrents, and
// the bare handler answers too. If all machines pass, every torrent is registered on every node.
func CheckReach(ctx context.Context, plan *Plan, venue Venue) error {
	if err := venue.check(); err != nil {
		return err
	}
	client := &http.Client{Timeout: venue.retryRule().timeout}
	defer client.CloseIdleConnections()
	// A machine with no member or torrent of its own asks about another's.
	passkey := venue.Passkey(plan.Members[venue.Index%len(plan.Members)].ID)
	torrents := share(&venue, plan.Torrents)
	if len(torrents) == 0 {
		torrents = plan.Torrents[:min(1, len(plan.Torrents))]
	}
	var problems []error
	for _, node := range venue.AnnounceURLs {
		for chunk := range slices.Chunk(torrents, hashesPerScrape) {
			if err := scrape(ctx, client, node, passkey, chunk); err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", node, err))
				break
			}
		}
	}
	if venue.ControlURL != "" {
		if _, err := get(ctx, client, venue.ControlURL); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", venue.ControlURL, err))
		}
	}
	return errors.Join(problems...)
}

func scrape(ctx context.Context, client *http.Client, node string, passkey model.Passkey, torrents []*Content) error {
	query := url.Values{}
	for _, content := range torrents {
		query.Add("info_hash", string(content.Torrent().InfoHash[:]))
	}
	reply, err := fetchReply(ctx, client, strings.TrimSuffix(node, "/")+requestPath(passkey, "scrape", query))
	if err != nil {
		return err
	}
	for _, content := range torrents {
		hash := content.Torrent().InfoHash
		if _, known := reply.Files[string(hash[:])]; !known {
			return fmt.Errorf("torrent %s is not registered", hash)
		}
	}
	return nil
}
