package faultsim

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	memberCount  = 6
	torrentCount = 4
	clientCount  = 8
	readerCount  = 4
	torrentBytes = 1 << 30
)

// workload is the clients' side of a run.
type workload struct {
	stopping bool
	running  int // clients that have not yet stopped
	peers    int
}

// startLoad starts announcers, witnesses, readers and a site that adds members.
func (w *world) startLoad() {
	repeat := func(count int, round func(*task)) {
		for range count {
			w.load.running++
			w.spawn(func(t *task) {
				for !w.load.stopping {
					round(t)
				}
				w.load.running--
			})
		}
	}
	repeat(clientCount, (*task).livePeer)
	repeat(2, (*task).sessionAsWitness)
	repeat(readerCount, (*task).readMember)
	repeat(1, (*task).addMember)
	repeat(1, (*task).lookUpMember)
}

func (w *world) anyMember() model.MemberID { return model.MemberID(1 + w.random.IntN(memberCount)) }

func (w *world) anyTorrent() model.InfoHash {
	return model.InfoHash{byte(1 + w.random.IntN(torrentCount))}
}

func (w *world) newEndpoint() (model.PeerID, netip.AddrPort) {
	w.load.peers++
	n := w.load.peers
	return model.PeerID{1, byte(n >> 8), byte(n)}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 6881)
}

func (w *world) newPeer() model.Announce {
	a := model.Announce{
		Member: w.anyMember(), InfoHash: w.anyTorrent(), Event: model.EventStarted, Left: torrentBytes * w.random.Int64N(2),
		Terms: model.Terms{Size: torrentBytes, PieceLength: 1 << 20, UpPercent: 100, DownPercent: 100}, NumWant: 5,
	}
	a.PeerID, a.Addr = w.newEndpoint()
	return a
}

// livePeer is one peer's short life. Counters are cumulative, so only a life
// that ends can show the loss of an announce. Half the peers number theirs, and
// those also restart, which makes a repeat count twice unless it is recognized.
func (t *task) livePeer() {
	a, numbered := t.newPeer(), t.chance(50)
	var sent []model.Announce
	var rise totals
	for range 2 + t.random.IntN(5) {
		if numbered {
			a.Seq++
		}
		t.checks.durability.noteSent(a.Member, rise)
		t.insist(func() error { return t.anywhere().announce(&a) })
		t.checks.durability.noteAcknowledged(a.Member, rise)
		sent = append(sent, a)
		t.sleep(t.between(0, time.Second))
		if t.chance(25) {
			t.counts["announces_repeated"]++
			_, _ = t.anywhere().announceOnce(new(pick(t.world, sent))) // Nobody waits for a stray copy.
		}
		a.Event, rise = model.EventNone, totals{uploaded: 1 + t.random.Int64N(1<<24), downloaded: min(a.Left, t.random.Int64N(1<<24))}
		if numbered && t.chance(20) {
			a.Event, a.Uploaded, a.Downloaded, rise = model.EventStarted, 0, 0, totals{}
		}
		a.Uploaded, a.Downloaded, a.Left = a.Uploaded+rise.uploaded, a.Downloaded+rise.downloaded, a.Left-rise.downloaded
	}
}

// announce follows a redirect, which acknowledges nothing.
func (c caller) announce(a *model.Announce) error {
	ticket, err := c.announceOnce(a)
	if err == nil && !ticket.Empty() {
		again := *a
		again.Ticket, again.NoRedirect = ticket, true
		_, err = c.announceOnce(&again)
	}
	return err
}

func (c caller) announceOnce(a *model.Announce) (ticket model.Receipt, _ error) {
	shard := c.shardOf(a.InfoHash)
	encoded, err := c.request(shard, replica.Bulk, torrent.AppendAnnounce(nil, a))
	if fsm.Moved(encoded) {
		if c.shardOf(a.InfoHash) == shard {
			c.task.fail(progress, "node %d has an answer from after a split of %v, and does not know of that", c.process.id, shard)
		}
		c.task.counts["announces_moved"]++
		return c.announceOnce(a)
	}
	var reply model.AnnounceReply
	if err == nil {
		err = torrent.DecodeAnnounceReply(encoded, &reply)
	}
	return reply.Ticket, err
}

// insist repeats a call until it succeeds.
func (t *task) insist(call func() error) {
	for err := call(); err != nil; err = call() {
		if !errors.Is(err, fsm.ErrUnavailable) {
			t.fail(progress, "a good request was refused: %v", err)
		}
		t.sleep(t.between(20*time.Millisecond, 400*time.Millisecond))
	}
}

// sessionAsWitness is one session, some of whose reports come late or never. A host
// that has owed too many is refused, and then drops the event as a real one does.
func (t *task) sessionAsWitness() {
	id, addr := t.newEndpoint()
	event := model.WitnessEvent{
		Host: model.HostID(1 + t.random.IntN(2)), Witness: fmt.Sprint("w", t.load.peers), InfoHash: t.anyTorrent(),
		Join: &model.WitnessJoin{PeerID: id, Addr: addr},
	}
	session := t.checks.finality.newSession(event.InfoHash)
	refused := false
	prepare := func() func(*task) {
		events := torrent.WitnessEvents{event}
		session.expect(torrent.Witness.Encode(&events), event.Report)
		return func(t *task) {
			t.insist(func() error {
				through := t.anywhere()
				_, err := torrent.Witness.Call(through, through.shardOf(events[0].InfoHash), &events)
				if t.checks.finality.noteRefusal(&events[0], err) {
					t.note("witnesses_refused")
					refused = true
					return nil
				}
				return err
			})
		}
	}
	prepare()(t)
	event.Join = nil
	for seq, count, fromMs := 1, 2+t.random.IntN(8), t.unixMs(); seq <= count && !refused; seq++ {
		t.sleep(time.Second)
		event.Report = &model.WitnessReport{Seq: uint64(seq), Period: model.Period{FromMs: fromMs, ToMs: t.unixMs()}, Final: seq == count}
		fromMs = event.Report.ToMs
		switch send := prepare(); {
		case seq == 1 || t.chance(80):
			send(t)
		case t.chance(60):
			t.note("reports_late")
			t.spawn(func(late *task) {
				late.sleep(t.between(0, 10*time.Second))
				send(late)
			})
		default:
			t.note("reports_lost")
		}
	}
}

func passkeyOf(member model.MemberID) (passkey model.Passkey) {
	copy(passkey[:], fmt.Sprintf("%032x", uint64(member)))
	return passkey
}

func (t *task) addMember() {
	member := t.checks.reads.lastImported + 1
	rows := directory.Rows{Members: []directory.MemberRow{{Line: 1, ID: member, Passkey: passkeyOf(member)}}}
	t.insist(func() error { return directory.Import(t.anywhere(), directory.Act{}, &rows) })
	t.checks.reads.lastImported = member
	t.sleep(t.between(0, time.Second))
}
