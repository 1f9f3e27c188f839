package torrent_test

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// epochMs is a midnight, so that every window in these tests starts on a round number.
const epochMs = 20_000 * model.DayMs

var (
	layout = fsm.Layout{TorrentShards: 1, MemberShards: 2}
	group  = layout.TorrentGroups()[0]
	terms  = model.Terms{Size: 10 << 30, PieceLength: 1 << 20, UpPercent: 100, DownPercent: 100}
)

// rig hosts one shard on a clock of its own, and is its fsm.Caller.
type rig struct {
	endpoints []outbox.Usage // that deliver has left out of its batches
	testing.TB
	shard   *torrent.Shard
	archive fsm.MemoryArchive
	policy  model.Policy
	nowMs   int64
	cursors torrent.Cursors
	// keepsFirstTrackerID is a habit of the clients that play stands in for.
	keepsFirstTrackerID bool
	// followUps counts the redirects that they have followed.
	followUps int
	heard     transcript
	// record, if set, sees every command.
	record func(atMs int64, command []byte)
}

func newRig(tb testing.TB, intervalMs int64) *rig {
	r := &rig{TB: tb, policy: model.DefaultPolicy(intervalMs, intervalMs), nowMs: epochMs}
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	r.pass(0)
	return r
}

func (r *rig) Propose(_ fsm.Group, command []byte) ([]byte, error) {
	if r.record != nil {
		r.record(r.nowMs, command)
	}
	return bytes.Clone(r.shard.Apply(fsm.Stamp{AtMs: r.nowMs}, command, true)), nil
}

func (r *rig) Query(_ fsm.Group, query []byte) ([]byte, error) { return r.shard.Query(query), nil }

func call[Req, Resp any](r *rig, op *fsm.Op[*torrent.Shard, Req, Resp], request Req) Resp {
	r.Helper()
	response, err := op.Call(r, group, &request)
	if err != nil {
		r.Fatal(err)
	}
	return response
}

// pass lets time go by in which the shard serves.
func (r *rig) pass(ms int64) torrent.Work {
	r.nowMs += ms
	return call(r, torrent.Tick, torrent.TickRequest{Served: true})
}

func (r *rig) announce(a *model.Announce) (reply model.AnnounceReply, err error) {
	encoded, _ := r.Propose(group, torrent.AppendAnnounce(nil, a))
	return reply, torrent.DecodeAnnounceReply(encoded, &reply)
}

// restart replaces the shard with one restored from its snapshot.
func (r *rig) restart() {
	r.Helper()
	snapshot := r.shard.Snapshot(nil)
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	if err := fsmtest.RestoreInChunks(r.shard, snapshot); err != nil {
		r.Fatal(err)
	}
	if !bytes.Equal(r.shard.Snapshot(nil), snapshot) {
		r.Fatal("a restored shard gives another snapshot")
	}
}

// sealDue seals what is due, and returns all that is sealed.
func (r *rig) sealDue() torrent.SealedInputs {
	var request torrent.SealRequest
	for _, due := range call(r, torrent.Due, codec.Empty{}) {
		request.Windows = append(request.Windows, due.ID)
	}
	call(r, torrent.Seal, request)
	return call(r, torrent.Sealed, torrent.SealedRequest{})
}

// finalize stands in for the pipeline and the scorer, with one finding for each claim of upload.
func (r *rig) finalize() (all []evidence.Inputs) {
	for sealed := r.sealDue(); len(sealed) > 0; sealed = r.sealDue() {
		for i := range sealed {
			call(r, torrent.Accept, window.Chunks(&sealed[i], findingsOf(&sealed[i])))
		}
		all = append(all, sealed...)
	}
	return all
}

func findingsOf(in *evidence.Inputs) *evidence.Result {
	var result evidence.Result
	for _, claim := range in.Claims {
		if claim.Uploaded > 0 {
			result.Findings = append(result.Findings, evidence.Finding{
				Member: claim.Member, InfoHash: in.InfoHash, WindowStartMs: in.Window.FromMs, Claimed: claim.Uploaded,
			})
		}
	}
	return &result
}

// deliver empties the outbox.
func (r *rig) deliver() (batches []outbox.Batch) {
	for {
		deliveries := call(r, torrent.Cut, r.cursors)
		if len(deliveries) == 0 {
			return batches
		}
		for _, d := range deliveries {
			d.Batch.Usage = slices.DeleteFunc(d.Batch.Usage, func(u outbox.Usage) bool {
				if u.Endpoint.Address != 0 {
					r.endpoints = append(r.endpoints, u)
				}
				return u.Endpoint.Address != 0
			})
			batches = append(batches, d.Batch)
			r.cursors = append(r.cursors, outbox.Cursor{Destination: d.Destination, Seq: d.Batch.Seq})
		}
		r.cursors = r.cursors[max(0, len(r.cursors)-64):]
	}
}

func hashOf(n int) (hash model.InfoHash) {
	binary.BigEndian.PutUint64(hash[:], uint64(n))
	return hash
}

func addrOf(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 6881)
}

// seeder returns a started announce of a member's only peer.
func seeder(torrentNumber, member int) *model.Announce {
	return &model.Announce{
		Member: model.MemberID(member), InfoHash: hashOf(torrentNumber), PeerID: model.PeerID(hashOf(member)), Key: 1,
		Addr: addrOf(member), Event: model.EventStarted, Terms: terms, NumWant: 50,
	}
}

func (r *rig) mustAnnounce(a *model.Announce) model.AnnounceReply {
	reply, err := r.announce(a)
	if err != nil {
		r.Fatal(err)
	}
	return reply
}

type totals struct{ uploaded, downloaded, snatches int64 }

// totals empties the outbox, and sums what it held.
func (r *rig) totals() (sum totals) {
	for _, batch := range r.deliver() {
		for _, usage := range batch.Usage {
			sum = sum.plus(totals{usage.Uploaded, usage.Downloaded, usage.Snatches})
		}
	}
	return sum
}

func (t totals) plus(o totals) totals {
	return totals{t.uploaded + o.uploaded, t.downloaded + o.downloaded, t.snatches + o.snatches}
}

// newFirstLevelRig hosts a shard of feature level 1.
func newFirstLevelRig(tb testing.TB) *rig {
	r := newRig(tb, usualIntervalMs)
	r.policy = model.FirstLevelPolicy(usualIntervalMs, usualIntervalMs)
	r.shard = torrent.New(group, layout, r.policy, &r.archive)
	r.pass(0)
	return r
}

// follow sends a as a client does that follows a redirect, and returns the last reply.
func (r *rig) follow(a *model.Announce) model.AnnounceReply {
	reply := r.mustAnnounce(a)
	if again := *a; !reply.Ticket.Empty() {
		again.Ticket = reply.Ticket
		reply = r.mustAnnounce(&again)
	}
	return reply
}

// echo is follow for a client that also takes the reply's tracker id, which it leaves in a.
func (r *rig) echo(a *model.Announce) {
	trackerID{a.TrackerID, a.Echo}.after(r.follow(a)).echoIn(a)
}
