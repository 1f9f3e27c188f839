package witness_test

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/load/swarm"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// The script shows and serves one piece. It is dialled, or calls from an address that the task may not list.
func TestOnePieceProvesOnlyAsMuchAsWasAnnounced(t *testing.T) {
	t.Parallel()
	content := &swarm.Content{Seed: 60, Size: 8 * mebibyte}
	pieceBytes := content.Torrent().PieceLength
	for name, test := range map[string]struct {
		kind      model.AuditKind
		member    model.MemberID
		leftBytes int64
		callsFrom netip.Addr
		proves    bool
	}{
		"a seeder":                  {kind: model.AuditServing, member: 7},
		"a seeder that calls":       {kind: model.AuditServing, member: 7, callsFrom: swarm.Loopback(1)},
		"a leecher with half":       {kind: model.AuditServing, member: 7, leftBytes: content.Size / 2},
		"a leecher with one piece":  {kind: model.AuditServing, member: 7, leftBytes: content.Size - pieceBytes, proves: true},
		"a seeder in a watch":       {kind: model.AuditWatch},
		"a newcomer in a watch":     {kind: model.AuditWatch, leftBytes: content.Size, callsFrom: swarm.Loopback(1), proves: true},
		"an unlisted watch's guest": {kind: model.AuditWatch, leftBytes: content.Size, callsFrom: swarm.Loopback(2)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.member, c.left = test.member, []int64{test.leftBytes}
			start(t, c.config())
			listener, addr := listen(t, swarm.Loopback(1))
			task := c.assign(test.kind, content, 4*pieceBytes, 4*time.Second, addr)
			var member *script
			if test.callsFrom.IsValid() {
				c.awaitSession(task, "a join", func(s seen) bool { return s.joins > 0 })
				socket, err := wire.DialerFrom(test.callsFrom, time.Minute).Dial("tcp", task.Addr.String())
				if err != nil {
					t.Fatal(err)
				}
				member, _ = shakeShowing(t, socket, content, pp.Message{Type: pp.Have})
			} else {
				socket, err := listener.Accept()
				if err != nil {
					t.Fatal(err)
				}
				member, _ = shakeShowing(t, socket, content, pp.Message{Type: pp.Have})
			}
			member.send(pp.Message{Type: pp.Unchoke})
			for request, err := member.until(pp.Request); err == nil; request, err = member.until(pp.Request) {
				if request.Index != 0 {
					continue
				}
				block := make([]byte, request.Length)
				_, _ = content.ReadAt(block, int64(request.Begin))
				member.send(pp.Message{Type: pp.Piece, Begin: request.Begin, Piece: block})
			}
			_ = member.Close()
			got := slices.Collect(maps.Values(c.finished(task).peers))[0]
			// A seeder is asked for the drawn piece first, and never sends it.
			if (got.Received == pieceBytes) != (test.leftBytes > 0) || got.Failed != 0 || (len(got.Pieces) == 1) != test.proves {
				t.Errorf("the witness saw %+v", got)
			}
		})
	}
}
