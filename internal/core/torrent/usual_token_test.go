package torrent_test

import (
	"bytes"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The long way marks it as one that pays, which the short path would not.
func TestALeecherBesideItsMembersSpentTokenTakesTheLongWay(t *testing.T) {
	x := newTwinSite(t, 1)
	goOn := func(c *model.Announce) {
		x.pass(1000)
		reply, err := x.send(c)
		if err == nil && !reply.Ticket.Empty() {
			redirected := *c
			redirected.Ticket = reply.Ticket
			reply, err = x.send(&redirected)
		}
		if c.Echo, c.Event = reply.Receipt, model.EventNone; err != nil {
			t.Fatal(err)
		}
	}
	var laptop, home model.Announce
	for i, c := range []*model.Announce{&laptop, &home} {
		*c = *seeder(1, 1)
		copy(c.PeerID[:], "-qB4520-")
		c.PeerID[19], c.URL, c.Key, c.Event, c.Left = byte(i), 7, uint64(2*i+1), model.EventStarted, 1000
		c.Authorization = model.Authorization{Passkey: 10, SiteID: 1, Private: true}
		goOn(c)
	}
	for range 3 {
		goOn(&laptop)
	}
	if !x.shard.TookShortPath() {
		t.Fatal("the leecher's announces are not usual")
	}
	home.Authorization.Grant, home.Authorization.DownPercent, home.Terms.DownPercent = 1, 100, 0
	home.Event, home.Downloaded, home.Left = model.EventCompleted, 1000, 0
	goOn(&home)
	if goOn(&laptop); !bytes.Equal(x.shard.Snapshot(nil), x.long.shard.Snapshot(nil)) {
		t.Error("the short path has left another state than the long way")
	}
}
