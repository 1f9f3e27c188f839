package swarm

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/trace"
)

const (
	importLinesMax = 10_000
	callsAtOnce    = 16
)

// Register makes this machine's share of the members and torrents known to the
// cluster, with the site's word on their addresses. It can be repeated.
func Register(ctx context.Context, api *client.Client, plan *Plan, venue Venue) error {
	if err := venue.check(); err != nil {
		return err
	}
	var lines []trace.Line
	for _, m := range share(&venue, plan.Members) {
		lines = append(lines, trace.Line{Type: trace.TypeMember, Member: trace.Member{ID: m.ID, Passkey: venue.Passkey(m.ID)}})
	}
	torrents := share(&venue, plan.Torrents)
	for _, content := range torrents {
		if t := content.Torrent(); content.Freeleech { // a torrent file cannot say so
			lines = append(lines, trace.Line{Type: trace.TypeTorrent, Torrent: trace.Torrent{InfoHash: t.InfoHash, Size: t.Size, PieceLength: t.PieceLength, Freeleech: true}})
		}
	}
	for chunk := range slices.Chunk(lines, importLinesMax) {
		var body []byte
		for i := range chunk {
			body = trace.Append(body, &chunk[i])
		}
		if err := api.Import(ctx, body); err != nil {
			return fmt.Errorf("importing members: %w", err)
		}
	}
	if err := venue.confirmAddresses(ctx, api, plan); err != nil {
		return fmt.Errorf("confirming addresses: %w", err)
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for _, content := range torrents {
		calls.Go(func() error { return api.PutTorrent(ctx, content.Torrent().InfoHash, content.File("")) })
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("registering torrents: %w", err)
	}
	return nil
}

func (v *Venue) confirmAddresses(ctx context.Context, api *client.Client, plan *Plan) error {
	addressOf, err := v.addresses()
	if err != nil {
		return err
	}
	var addresses []client.MemberAddress
	for i, m := range share(v, plan.Members) {
		addresses = append(addresses, client.MemberAddress{Member: m.ID, IP: addressOf(i)})
	}
	_, err = api.ConfirmAddresses(ctx, addresses)
	if status := client.StatusOf(err); status == http.StatusConflict || status == http.StatusNotFound {
		return nil // below feature level 4 a conviction needs no such word
	}
	return err
}
