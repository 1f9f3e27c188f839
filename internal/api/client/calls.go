package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The media types of bodies that are not JSON.
const (
	TypeLines   = "application/x-ndjson"
	TypeTorrent = "application/x-bittorrent"
)

// Import sends trace lines, at most 100,000.
func (c *Client) Import(ctx context.Context, lines []byte) error {
	_, err := c.Do(ctx, http.MethodPost, "/v1/import", TypeLines, lines)
	return err
}

// PutTorrent registers a torrent from its file.
func (c *Client) PutTorrent(ctx context.Context, hash model.InfoHash, file []byte) error {
	_, err := c.Do(ctx, http.MethodPut, "/v1/torrents/"+hash.String(), TypeTorrent, file)
	return err
}

// AddWitnessHost creates a witness host and returns its token.
func (c *Client) AddWitnessHost(ctx context.Context, name string) (string, error) {
	var reply struct {
		Token string `json:"token"`
	}
	err := c.JSON(ctx, http.MethodPost, "/v1/witness-machines", map[string]string{"name": name}, &reply)
	return reply.Token, err
}

// Member decodes a member's standing and totals into out.
func (c *Client) Member(ctx context.Context, id model.MemberID, out any) error {
	return c.JSON(ctx, http.MethodGet, fmt.Sprintf("/v1/members/%d", id), nil, out)
}
