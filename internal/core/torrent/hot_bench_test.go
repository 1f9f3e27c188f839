package torrent_test

import (
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

const (
	hotPeers, hotPerSecond = 200_000, 60_000
	hotIntervalMs          = 10_000
	// A snapshot begins in every hotSnapshotSeconds, and makes hotPieces after each entry.
	hotSnapshotSeconds, hotPieces = 9, 4
)

// hotTorrent is the leader of one storm, with the longest call of each kind.
type hotTorrent struct {
	*replicas
	longest   map[string]time.Duration
	nextPiece func() ([]byte, bool)
}

// BenchmarkHotLeader reports what an announce costs the leader of a storm of 200,000 at 60,000 a second,
// and the longest that each kind of call holds it in 45 seconds. One peer in 500 leaves for good.
func BenchmarkHotLeader(b *testing.B) {
	var h *hotTorrent
	for b.Loop() {
		h = &hotTorrent{longest: map[string]time.Duration{}, replicas: &replicas{
			traffic: traffic{"hot", "-qB4520-", hotPeers, 1, 100, hotIntervalMs},
			leader:  newRig(b, hotIntervalMs), echoers: make([]echoer, hotPeers), random: rand.New(rand.NewPCG(1, 5)),
		}}
		for second := range 45 {
			if second == 10 {
				h.led = 0
			}
			for until := h.announces + hotPerSecond; h.announces < until; {
				h.announce()
				h.makePieces()
			}
			h.upkeep(second%hotSnapshotSeconds == hotSnapshotSeconds-1)
		}
		for h.nextPiece != nil {
			h.makePieces()
		}
		b.ReportMetric(float64(h.led)/(35*hotPerSecond), "ns/op")
		h.dropRecord("drop", 1)
		h.nextPiece, _ = iter.Pull(h.leader.shard.LazySnapshot())
		h.dropRecord("drop-in-snapshot", 501)
		for h.nextPiece != nil {
			h.makePieces()
		}
	}
	for name, took := range h.longest {
		b.ReportMetric(took.Seconds()*1000, name+"-ms")
	}
}

func (h *hotTorrent) announce() {
	var peers [fsm.PreviewMax]int
	for i := range peers {
		if peers[i] = int((h.announces + int64(i)) * 100_003 % hotPeers); h.echoers[peers[i]].stopped {
			peers[i] = (peers[i] + 250) % hotPeers
		}
		a := h.announceOf(peers[i])
		if peers[i]%500 == 0 && a.Event == model.EventNone {
			a.Event, h.echoers[peers[i]].stopped = model.EventStopped, true
		}
		h.commands[i] = torrent.AppendAnnounce(h.commands[i][:0], a)
	}
	h.leader.nowMs = epochMs + h.announces*1000/hotPerSecond
	h.led += timeStep(h.longest, "entry", func() { h.apply(h.leader.shard, fsm.Stamp{AtMs: h.leader.nowMs}, true) })
	for i, encoded := range h.replies {
		var reply model.AnnounceReply
		if err := torrent.DecodeAnnounceReply(encoded, &reply); err != nil {
			h.leader.Fatal(err)
		}
		h.echoers[peers[i]].echo = reply.Receipt
	}
	if h.announces += fsm.PreviewMax; h.announces%(hotPerSecond/15) == 0 {
		h.leader.deliver()
		h.leader.endpoints = nil
	}
}

func (h *hotTorrent) makePieces() {
	for i := 0; i < hotPieces && h.nextPiece != nil; i++ {
		timeStep(h.longest, "piece", func() {
			if _, more := h.nextPiece(); !more {
				h.nextPiece = nil
			}
		})
	}
}

func (h *hotTorrent) upkeep(snapshots bool) {
	r := h.leader
	apply := func(name string, command []byte) {
		timeStep(h.longest, name, func() { r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, command, true) })
	}
	apply("tick", torrent.Tick.Encode(&torrent.TickRequest{}))
	for _, in := range call(r, torrent.Sealed, torrent.SealedRequest{}) {
		result := findingsOf(&in)
		result.ScorerState = make([]byte, 64*hotPeers)
		for _, chunk := range window.Chunks(&in, result) {
			apply("accept", torrent.Accept.Encode(&torrent.Chunks{chunk}))
		}
		apply("cut", torrent.Cut.Encode(&r.cursors))
	}
	timeStep(h.longest, "due", func() { r.shard.BeginQuery(torrent.Due.Encode(&codec.Empty{})) })
	for _, due := range call(r, torrent.Due, codec.Empty{}) {
		apply("seal", torrent.Seal.Encode(&torrent.SealRequest{Windows: []window.ID{due.ID}}))
		snapshots = true
	}
	if snapshots && h.nextPiece == nil {
		timeStep(h.longest, "capture", func() { h.nextPiece, _ = iter.Pull(r.shard.LazySnapshot()) })
	}
}

// dropRecord does to the swarm what a sweep does that finds one to have ended. It counts what the next announces take longer, too.
func (h *hotTorrent) dropRecord(name string, member model.MemberID) {
	announceSome := func() time.Duration {
		before := h.led
		for range 200 {
			h.announce()
		}
		return h.led - before
	}
	usual := announceSome()
	timeStep(h.longest, name, func() { call(h.leader, torrent.EraseMember, member) })
	h.longest["after-"+name] = announceSome() - usual
}
