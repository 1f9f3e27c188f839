package canaries_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	pp "github.com/anacrolix/torrent/peer_protocol"
	"github.com/bits-and-blooms/bitset"

	"github.com/lanternhold/lanternhold/internal/core/canary"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/canaries"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

// torrent has a short last piece.
var torrent = &wire.Torrent{InfoHash: model.InfoHash{1}, Size: 350, PieceLength: 100}

// rig is a pool with one port, and the cluster that it talks to.
type rig struct {
	*testing.T
	pool     *canaries.Pool
	endpoint netip.AddrPort

	mu           sync.Mutex
	placed, away bool
	// fails makes the next question fail.
	fails     bool
	sightings []model.Sighting
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t}
	r.pool = canaries.New(canaries.Machine{
		Ask: r.answer, NowMs: func() int64 { return time.Now().UnixMilli() }, Interval: func() time.Duration { return time.Hour }, Throttle: new(wire.Throttle),
	})
	t.Cleanup(r.pool.Close)
	err := r.pool.Open(t.Context(), func(open func(netip.AddrPort) (*wire.Port, error)) (*wire.Port, netip.AddrPort, error) {
		for { // a port that is free for TCP may be taken for UDP
			if port, err := open(netip.MustParseAddrPort("127.0.0.1:0")); err == nil {
				r.endpoint = port.Addr()
				return port, r.endpoint, nil
			}
		}
	}, 1)
	if err := errors.Join(err, r.pool.Offer(t.Context())); err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *rig) set(flag *bool, to bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*flag = to
}

func (r *rig) answer(_ context.Context, method, _ string, request, reply any) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	answer := map[string]any{"next": 1}
	switch {
	case method == http.MethodGet && r.fails:
		r.fails = false
		return errors.New("the node is restarting")
	case method == http.MethodGet && r.placed:
		answer["torrents"] = map[model.InfoHash]model.Shape{torrent.InfoHash: {Size: torrent.Size, PieceLength: torrent.PieceLength}}
	case method == http.MethodPost && r.away:
		answer["again"] = []model.InfoHash{torrent.InfoHash}
	case method == http.MethodPost:
		r.sightings = append(r.sightings, request.(map[string]any)["sightings"].([]model.Sighting)...)
	}
	encoded, err := json.Marshal(answer)
	return errors.Join(err, json.Unmarshal(encoded, reply))
}

func (r *rig) dial() (*wire.Conn, error) {
	return wire.Dial(r.Context(), wire.Identity{Torrent: torrent, Listen: netip.MustParseAddrPort("127.0.0.1:1")}, r.endpoint)
}

// call shows the first piece in a bitfield, and then announces some.
func (r *rig) call(pieces ...pp.Integer) <-chan *pp.Message {
	r.set(&r.placed, true)
	conn, err := r.dial()
	if err != nil || conn.PeerID != canary.PeerID(torrent.InfoHash, r.endpoint) {
		r.Fatalf("connection %+v, error %v", conn, err)
	}
	r.Cleanup(conn.Close)
	messages := conn.Open(bitset.New(torrent.Pieces()).Set(0))
	for _, piece := range pieces {
		conn.Send(pp.Message{Type: pp.Have, Index: piece})
	}
	if err := conn.Flush(); err != nil {
		r.Fatal(err)
	}
	return messages
}

func (r *rig) awaitHangUp(messages <-chan *pp.Message) {
	for deadline := time.After(time.Minute); ; {
		select {
		case <-deadline:
			r.Fatal("the canary does not hang up")
		case message, open := <-messages:
			if !open {
				return
			} else if message.Type != pp.HaveNone {
				r.Errorf("the canary sent %v", message.Type)
			}
		}
	}
}

func (r *rig) awaitSighting(lastBytes int64) {
	wanted := func(s model.Sighting) bool {
		return s.FirstBytes == 100 && s.LastBytes == lastBytes && s.Endpoint == r.endpoint && s.Check() == nil
	}
	for deadline := time.Now().Add(time.Minute); !slices.ContainsFunc(r.sightings, wanted); time.Sleep(5 * time.Millisecond) {
		if err := r.pool.Report(r.Context()); err != nil || time.Now().After(deadline) {
			r.Fatalf("sightings %+v, error %v", r.sightings, err)
		}
	}
}

func TestACanaryLearnsOfItsTorrentFromACallAndReportsAfterAnOutage(t *testing.T) {
	r := newRig(t)
	if _, err := r.dial(); err == nil {
		t.Error("it answers for a torrent without canaries")
	}
	r.set(&r.away, true)
	r.awaitHangUp(r.call(3, 3, 99, 1, 2))
	if err := r.pool.Report(t.Context()); err != nil {
		t.Fatal(err)
	}
	r.set(&r.away, false)
	r.awaitSighting(torrent.Size)
	if err := r.pool.Report(t.Context()); err != nil || len(r.sightings) != 1 {
		t.Errorf("sightings %+v, error %v", r.sightings, err)
	}
}

func TestACanaryMakesWayForAnAudit(t *testing.T) {
	r := newRig(t)
	messages := r.call(3)
	r.awaitSighting(150)
	r.pool.MakeWay(map[canaries.Audit]bool{{InfoHash: torrent.InfoHash, Host: r.endpoint.Addr()}: true})
	r.awaitHangUp(messages)
	r.awaitHangUp(r.call())
}

func TestACallOutlastsAFailedQuestion(t *testing.T) {
	r := newRig(t)
	r.set(&r.fails, true)
	r.call(3)
	r.awaitSighting(150)
}

// An rTorrent with no piece sends nothing after its handshake.
func TestACallerThatSendsNoBitfieldIsSighted(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.set(&r.placed, true)
	socket, err := net.Dial("tcp", r.endpoint.String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.Close() }()
	_, err = socket.Write(slices.Concat([]byte(pp.Protocol), make([]byte, 8), torrent.InfoHash[:], make([]byte, 20)))
	for deadline := time.Now().Add(time.Minute); len(r.sightings) == 0; time.Sleep(50 * time.Millisecond) {
		if err := errors.Join(err, r.pool.Report(t.Context())); err != nil || time.Now().After(deadline) {
			t.Fatalf("no sighting, and error %v", err)
		}
	}
	if s := r.sightings[0]; s.LastBytes != 0 || s.Check() != nil {
		t.Errorf("got %+v", s)
	}
}
