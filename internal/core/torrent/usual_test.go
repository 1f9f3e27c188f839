package torrent_test

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

var usualSeeds = flag.Uint64("usual-seeds", 12, "how many sites TestTheShortPathEqualsTheLongWay plays")

// twinSite plays one log on three shards. The rig's leads, another follows, and the third leads but never takes the short path or packs a swarm.
type twinSite struct {
	*rig
	follower, long *rig
	random         *rand.Rand
	clients        []model.Announce
	sent           []model.Announce
	unlisted       model.UnlistingNumber
	movingIn       bool
	short, all     int
}

func newTwinSite(t *testing.T, seed uint64) *twinSite {
	x := &twinSite{random: rand.New(rand.NewPCG(seed, 9))}
	intervalMs := []int64{15_000, 1800_000}[seed%2]
	policy := []func(int64, int64) model.Policy{model.DefaultPolicy, model.DefaultPolicy, model.FifthLevelPolicy}[seed%3](intervalMs, intervalMs)
	for _, r := range []**rig{&x.rig, &x.follower, &x.long} {
		*r = &rig{TB: t, policy: policy, nowMs: epochMs}
		(*r).shard = torrent.New(group, layout, policy, &(*r).archive)
	}
	x.keepPlain()
	x.record = func(atMs int64, command []byte) {
		if x.follower.shard.Apply(fsm.Stamp{AtMs: atMs}, command, false); command[0] != torrent.AppendAnnounce(nil, new(model.Announce))[0] {
			x.long.shard.Apply(fsm.Stamp{AtMs: atMs}, command, false)
		}
	}
	x.pass(0)
	members, storm := 30, seed%4 == 3
	if storm {
		members = 160
	}
	for i := range members + 20 {
		a := seeder(1+x.random.IntN(4), 1+i%members)
		if storm || x.random.IntN(3) == 0 {
			a.InfoHash, a.Left = hashOf(1), 1+x.random.Int64N(terms.Size)
		}
		copy(a.PeerID[:], []string{"-qB4520-", "-qB4520-", "-lt0D80-", "A2-1-36-", "-TR3000-", "-TR4050-", "-UT3550-"}[x.random.IntN(7)])
		a.PeerID[19], a.URL, a.Key = byte(i), 7, uint64(2*i+1)
		a.Authorization = model.Authorization{Passkey: 10, SiteID: 1, Private: true}
		if x.random.IntN(8) == 0 {
			a.Addr = netip.AddrPortFrom(netip.MustParseAddr("2001:db8::1"), uint16(i))
		}
		x.clients = append(x.clients, *a)
	}
	return x
}

func (x *twinSite) keepPlain() {
	x.long.shard.NeverShort()
	x.long.shard.NeverPack()
}

// send returns the reply, which must be the same by either way.
func (x *twinSite) send(a *model.Announce) (reply model.AnnounceReply, err error) {
	command := torrent.AppendAnnounce(nil, a)
	got, _ := x.Propose(group, command)
	if want := x.long.shard.Apply(fsm.Stamp{AtMs: x.nowMs}, command, true); !bytes.Equal(got, want) {
		x.Fatalf("%+v is answered %x, and the long way %x", a, got, want)
	}
	if x.all++; x.shard.TookShortPath() {
		x.short++
	}
	x.sent = append(x.sent, *a)
	return reply, torrent.DecodeAnnounceReply(got, &reply)
}

// announce has a client go on. One time in ten something about it is odd, for once or from then on.
func (x *twinSite) announce(c *model.Announce) {
	if c.Event == model.EventNone && x.random.IntN(2) == 0 {
		fetched := min(c.Left, x.random.Int64N(1<<x.random.IntN(33)))
		c.Uploaded, c.Downloaded, c.Left = c.Uploaded+x.random.Int64N(1<<30)*x.random.Int64N(2), c.Downloaded+fetched, c.Left-fetched
	}
	a := *c
	if a.Authorization.MovingIn = x.movingIn; x.random.IntN(4) == 0 {
		a.Authorization.Unlisted = 0 // its node's copy of the directory lags
	}
	if x.random.IntN(10) == 0 {
		x.upset(c, &a)
	}
	reply, err := x.send(&a)
	if err == nil && !reply.Ticket.Empty() {
		a.Ticket = reply.Ticket
		reply, err = x.send(&a)
	}
	if lost := x.random.IntN(40) == 0; err == nil && !lost && !reply.Receipt.Empty() && a.PeerID == c.PeerID {
		c.Echo = reply.Receipt
	}
	if c.Event = model.EventNone; a.Event == model.EventStopped {
		c.Event, c.Uploaded, c.Downloaded = model.EventStarted, 0, 0
		if x.random.IntN(2) == 0 { // it is launched anew
			c.PeerID[18]++
			c.Echo = model.Receipt{}
		}
	}
}

func (x *twinSite) upset(c, a *model.Announce) {
	by := &c.Authorization
	switch x.random.IntN(22) {
	case 0, 1, 2:
		a.Event = model.EventStopped
	case 3:
		a.Event = model.Event(x.random.IntN(5))
	case 4:
		*a = x.sent[len(x.sent)-1-x.random.IntN(min(len(x.sent), 300))]
	case 5:
		c.Corrupt = x.random.Int64N(1 << 22)
	case 6:
		c.Left = x.random.Int64N(2) * x.random.Int64N(terms.Size)
	case 7:
		c.Terms.UpPercent, c.Terms.DownPercent = model.Percent(50*x.random.IntN(4)), model.Percent(50*x.random.IntN(3))
		if x.policy.Follows(model.PriceRevisions) {
			c.Terms.Revision++
		}
	case 8:
		a.Authorization.Grant, a.Authorization.DownPercent, a.Terms.DownPercent = model.TokenGrant(len(x.sent)), 100, 0
		if x.random.IntN(2) == 0 { // it spends the token
			c.Downloaded, c.Left = c.Downloaded+c.Left, 0
			a.Downloaded, a.Left = c.Downloaded, 0
		}
	case 9:
		by.Passkey++
	case 10:
		a.CountOnly, a.OldPasskey = true, x.random.IntN(2) == 0
	case 11:
		a.Addr = netip.AddrPortFrom(addrOf(x.random.IntN(3)).Addr(), uint16(x.random.IntN(2))*6881)
	case 12:
		a.InfoHash = hashOf(1 + x.random.IntN(4)) // as of a hybrid that nobody has paired
	case 13:
		a.Authorization.TurnAtMs, a.Authorization.TookOverAtMs = x.nowMs*x.random.Int64N(2), x.nowMs*x.random.Int64N(2)
	case 14:
		a.Admission = model.Admission(x.random.IntN(3))
	case 15:
		x.unlisted++
		call(x.rig, torrent.Unlist, model.Unlistings{{Number: x.unlisted, Member: c.Member, LeechersOnly: x.random.IntN(2) == 0}})
		by.Unlisted = x.unlisted * model.UnlistingNumber(x.random.IntN(2))
	case 16:
		by.SiteID, c.Terms.Padding = 1+x.random.Uint64N(2), x.random.Int64N(2)<<20
	case 17:
		a.Unread, a.NoRedirect, a.WantPeerIDs = x.random.IntN(2) == 0, true, true
	case 18:
		x.assignAudit(model.AuditPossession, c.InfoHash, c.Member)
	case 19:
		a.Seq = uint64(x.random.IntN(4) / 3 * len(x.sent))
	case 20:
		if echo := a.Echo.Bytes(); len(echo) > 5 {
			echo[5] ^= 2 // its time is a millisecond off
		}
	case 21:
		c.PeerID[17]++ // as Transmission does every few hours
	}
}

// endRound does the upkeep, and compares the states.
func (x *twinSite) endRound(round int) {
	if x.offerCanaries(3); round%8 < 4 { // or windows fall behind
		x.finalize()
	}
	want := x.long.shard.Snapshot(nil)
	if !bytes.Equal(x.shard.Snapshot(nil), want) || !bytes.Equal(x.follower.shard.Snapshot(nil), want) {
		x.Fatalf("the states differ after round %d", round)
	}
	x.deliver()
	switch x.movingIn = false; x.random.IntN(16) {
	case 0:
		x.movingIn = true
		for _, r := range []*rig{x.follower, x.long, x.rig} {
			r.nowMs, r.policy = x.nowMs, x.policy
			r.restore(50, 60_000)
		}
		x.keepPlain()
	case 1:
		x.nowMs += 3 * x.policy.IntervalMs // an outage
	case 2:
		x.pass(3 * x.policy.IntervalMs)
	case 3, 4:
		percent := model.Percent(25 * x.random.IntN(5))
		for i := range x.clients {
			x.clients[i].Terms.DownPercent = percent
		}
	}
}

func TestTheShortPathEqualsTheLongWay(t *testing.T) {
	var short, all int
	for seed := range *usualSeeds {
		x := newTwinSite(t, seed)
		x.sent = append(x.sent, x.clients[0])
		for round := range 40 {
			for _, i := range x.random.Perm(len(x.clients)) {
				if x.random.IntN(3) > 0 { // or the clock stands still
					x.pass(x.random.Int64N(3 * x.policy.IntervalMs / int64(len(x.clients))))
				}
				x.announce(&x.clients[i])
			}
			x.endRound(round)
		}
		short, all = short+x.short, all+x.all
	}
	if t.Logf("%d of %d announces took the short path", short, all); short < all/8 {
		t.Error("that is too few")
	}
}

// The windows and the outbox grow now and then, which is far less than once for each announce.
func TestAKnownPeersAnnounceAllocatesNothing(t *testing.T) {
	for _, shape := range []traffic{
		{"idle", "-qB4520-", 640, 20, 0, 1800_000},
		{"usual", "-qB4520-", 640, 20, 10, 1800_000},
		{"transmission", "-TR4050-", 640, 20, 10, 1800_000},
		{"unmeasured", "-UT3550-", 640, 20, 10, 1800_000},
		{"hot", "-qB4520-", 640, 1, 100, 1800_000},
	} {
		x := newReplicas(t, shape)
		x.rounds(3)
		var commands [][]byte
		for peer := range shape.peers {
			commands = append(commands, torrent.AppendAnnounce(nil, x.announceOf(peer)))
		}
		short, at := 0, fsm.Stamp{AtMs: epochMs + 3*shape.roundMs}
		x.leader.pass(at.AtMs - x.leader.nowMs)
		allocations := testing.AllocsPerRun(len(commands)/4-1, func() {
			for _, command := range commands[:4] {
				if x.leader.shard.Apply(at, command, true); x.leader.shard.TookShortPath() {
					short++
				}
			}
			commands = commands[4:]
		})
		if allocations > 0 || short != shape.peers {
			t.Errorf("%s: four announces allocate %v times, and %d of %d take the short path", shape.name, allocations, short, shape.peers)
		}
	}
}
