package storage_test

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The machines have only IPv4. An unanswered member gets no slack.
func TestDrawsThatNoMachineCanDialShowNothingAgainstAMember(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 7)
	m := c.enrol(habit{offHours: 24}, 4) // so that it announces only as below
	for range roundsPerDay {
		for _, s := range m.torrents {
			_, err := c.Propose(layout.TorrentGroup(s.hash), torrent.AppendAnnounce(nil, &model.Announce{
				Member: m.id, InfoHash: s.hash, PeerID: model.PeerID([]byte("-qB4520-000000000001")), Addr: netip.MustParseAddrPort("[2001:db8::1]:6881"),
				Terms: model.Terms{Size: torrentBytes, PieceLength: pieceLength, UpPercent: 100, DownPercent: 100},
			}))
			c.must(err)
		}
		c.step()
	}
	priors, err := ledger.Priors.Call(c, layout.MemberGroup(m.id), &ledger.MemberIDs{m.id})
	if c.must(err); c.tries != 0 {
		t.Fatalf("witnesses have tried it %d times", c.tries)
	}
	if priors[0].Unanswered {
		t.Error("nobody has tried it, and it counts as unanswered")
	}
}
