package pipeline

import (
	"bytes"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/panics"
)

var layout = fsm.Layout{TorrentShards: 3, MemberShards: 1}

// keeper hosts one member shard, and notes what the torrent shards are told to keep.
type keeper struct {
	ledger fsm.StateMachine
	kept   map[model.InfoHash]fsm.Group
	calls  int
}

func (k *keeper) Query(_ fsm.Group, query []byte) ([]byte, error) {
	return k.ledger.Query(query), nil
}

func (k *keeper) Propose(group fsm.Group, command []byte) ([]byte, error) {
	k.calls++
	if group.Kind() == fsm.KindMember {
		return bytes.Clone(k.ledger.Apply(fsm.Stamp{AtMs: 1}, command, true)), nil
	}
	var ids torrent.WindowIDs
	err := codec.Decode(command[1:], &ids)
	for _, id := range ids {
		k.kept[id.InfoHash] = group
	}
	return []byte{fsm.ReplyOK}, err
}

// convicting returns so many findings of level 1, which convict member 1.
func convicting(windows int) outbox.Batch {
	batch := outbox.Batch{Seq: 1, Usage: []outbox.Usage{{Member: 1, Uploaded: int64(windows) << 23}}}
	for i := range windows {
		finding := evidence.Finding{Member: 1, Claimed: 1 << 23, Samples: []evidence.Sample{{
			Test: evidence.TestClosed, Adverse: true, Host: model.HostID(1 + i%2), Shown: true, ShownPercent: 25, Excess: 1 << 23,
		}}}
		binary.BigEndian.PutUint64(finding.InfoHash[:], uint64(i))
		batch.Findings = append(batch.Findings, finding)
	}
	return batch
}

// keepsAll checks that short calls of Tend have every window of a convicting batch kept.
func keepsAll(t *testing.T, k *keeper, batch *outbox.Batch) {
	t.Helper()
	const callsMax = 50
	shard := layout.MemberGroups()[0]
	if account, err := ledger.GetMember.Call(k, shard, new(model.MemberID(1))); err != nil || account.Standing != judge.Convicted {
		t.Fatalf("standing %v, error %v", account.Standing, err)
	}
	k.kept = map[model.InfoHash]fsm.Group{}
	for kept := -1; kept < len(k.kept); {
		kept, k.calls = len(k.kept), 0
		if err := Tend(k, layout, shard); err != nil || k.calls > callsMax {
			t.Fatalf("one call made %d commands, error %v", k.calls, err)
		}
	}
	for _, finding := range batch.Findings {
		if k.kept[finding.InfoHash] != layout.TorrentGroup(finding.InfoHash) {
			t.Fatalf("the window of %v is not kept in its shard", finding.InfoHash)
		}
	}
}

// A node spreads the policy between calls of Tend. In a spike of convictions the
// pause switch must not wait until all their windows are kept.
func TestTendIsShortAfterAConviction(t *testing.T) {
	shard, batch := layout.MemberGroups()[0], convicting(20_000)
	k := &keeper{ledger: ledger.New(shard, layout, model.FirstLevelPolicy(60_000, 60_000), new(fsm.MemoryArchive))}
	if _, err := ledger.Deliver.Call(k, shard, &batch); err != nil {
		t.Fatal(err)
	}
	keepsAll(t, k, &batch)
	k.calls = 0
	if err := Tend(k, layout, shard); err != nil || k.calls > 0 {
		t.Errorf("%d commands follow, error %v", k.calls, err)
	}
}

// site hosts all shards, of which one may be down.
type site struct {
	*testing.T
	machines map[fsm.Group]fsm.StateMachine
	policy   model.Policy
	nowMs    int64
	down     fsm.Group
	refusing bool
}

func newSite(t *testing.T, policy model.Policy) *site {
	s := &site{T: t, machines: map[fsm.Group]fsm.StateMachine{}, policy: policy, nowMs: model.DayMs}
	for _, group := range append(layout.TorrentGroups(), layout.MemberGroups()...) {
		s.machines[group] = StateMachines(layout, policy)(group, new(fsm.MemoryArchive))
	}
	return s
}

func (s *site) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group == s.down {
		return nil, fsm.ErrUnavailable
	}
	return s.machines[group].Query(query), nil
}

func (s *site) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if group == s.down {
		return nil, fsm.ErrUnavailable
	}
	return bytes.Clone(s.machines[group].Apply(fsm.Stamp{AtMs: s.nowMs}, command, true)), nil
}

const expiryMs = 60_000

// hold turns expiry on, and delivers a batch with an unbacked claim of member 2.
func (s *site) hold(batch outbox.Batch) {
	s.policy.Revision, s.policy.HeldExpiryMs = s.policy.Revision+1, expiryMs
	batch.Seq, batch.Usage = 1, append(batch.Usage, outbox.Usage{Member: 2, Uploaded: 1000})
	batch.Findings = append(batch.Findings, evidence.Finding{Member: 2, Claimed: 1000})
	failure := SetPolicy(s, layout.MemberGroups()[0], &s.policy)
	if _, err := ledger.Deliver.Call(s, layout.MemberGroups()[0], &batch); err != nil || failure != nil {
		s.Fatal(err, failure)
	}
}

// tendFor returns what member 2 has then forfeited.
func (s *site) tendFor(ms int64) int64 {
	shard := layout.MemberGroups()[0]
	housekeeper := Housekeeper{Caller: s, Layout: layout.Fixed(), Admits: func() bool { return !s.refusing }, Together: panics.Together}
	for endMs := s.nowMs + ms; s.nowMs < endMs; s.nowMs += 1000 {
		if err := housekeeper.Tend(shard); (err != nil) != (s.down != 0) {
			s.Fatalf("with shard %v down, the error is %v", s.down, err)
		}
	}
	account, _ := ledger.GetMember.Call(s, shard, new(model.MemberID(2)))
	return account.Forfeited
}

func TestHeldBytesDoNotExpireWhileATorrentShardIsDown(t *testing.T) {
	for _, shard := range layout.TorrentGroups() {
		s := newSite(t, model.DefaultPolicy(60_000, 60_000))
		s.hold(outbox.Batch{})
		s.tendFor(expiryMs / 2)
		s.down = shard
		s.tendFor(2 * expiryMs)
		s.down = 0
		if early, late := s.tendFor(expiryMs/3), s.tendFor(expiryMs/3); early != 0 || late != 1000 {
			t.Errorf("%d bytes are forfeited too early, and %d in the end", early, late)
		}
	}
}

func TestTimeBeforeTheSwitchToLevel3ExpiresNothingAfterIt(t *testing.T) {
	s := newSite(t, model.SecondLevelPolicy(60_000, 60_000))
	s.hold(outbox.Batch{})
	s.nowMs += 2 * expiryMs // as between a backup and its restore
	s.policy.Revision, s.policy.Level = s.policy.Revision+1, model.Level3
	for group := range s.machines {
		if err := SetPolicy(s, group, &s.policy); err != nil {
			t.Fatal(err)
		}
	}
	if early, late := s.tendFor(expiryMs*2/3), s.tendFor(expiryMs*2/3); early != 0 || late != 1000 {
		t.Errorf("%d bytes are forfeited too early, and %d in the end", early, late)
	}
}

func TestExpiryThatIsTurnedOnAfterARestoreSkipsTheLostTime(t *testing.T) {
	s, shard := newSite(t, model.DefaultPolicy(60_000, 60_000)), layout.MemberGroups()[0]
	batch := outbox.Batch{Seq: 1, Usage: []outbox.Usage{{Member: 2, Uploaded: 1000}}, Findings: []evidence.Finding{{Member: 2, Claimed: 1000}}}
	if _, err := ledger.Deliver.Call(s, shard, &batch); err != nil {
		t.Fatal(err)
	}
	s.machines[shard].(*ledger.Shard).NoteRestore(layout)
	s.nowMs += 2 * expiryMs
	s.hold(outbox.Batch{}) // whose batch is a repeat
	if early, late := s.tendFor(expiryMs*2/3), s.tendFor(expiryMs*2/3); early != 0 || late != 1000 {
		t.Errorf("%d bytes are forfeited too early, and %d in the end", early, late)
	}
}

// Below level 3 expiry goes by the clock, so it shows that the sweep, which also voids evidence, goes on.
func TestWindowsThatCannotBeKeptYetStopNoOtherHousekeeping(t *testing.T) {
	s, batch := newSite(t, model.FirstLevelPolicy(60_000, 60_000)), convicting(200)
	s.hold(batch)
	s.down = layout.TorrentGroups()[1]
	if forfeited := s.tendFor(2 * expiryMs); forfeited != 1000 {
		t.Errorf("%d bytes have expired", forfeited)
	}
	keepsAll(t, &keeper{ledger: s.machines[layout.MemberGroups()[0]]}, &batch)
}

func TestHeldBytesDoNotExpireWhileTheDirectoryRefusesAnnounces(t *testing.T) {
	s := newSite(t, model.DefaultPolicy(60_000, 60_000))
	s.hold(outbox.Batch{})
	s.tendFor(expiryMs / 2)
	s.refusing = true
	s.tendFor(2 * expiryMs)
	s.refusing = false
	if early, late := s.tendFor(expiryMs/3), s.tendFor(expiryMs/3); early != 0 || late != 1000 {
		t.Errorf("%d bytes are forfeited too early, and %d in the end", early, late)
	}
}

// farSite has any number of torrent shards, each a round trip away.
type farSite struct{ *site }

func (s farSite) Query(group fsm.Group, query []byte) ([]byte, error) {
	if group.Kind() == fsm.KindTorrent {
		time.Sleep(160 * time.Millisecond)
		group = layout.TorrentGroups()[0]
	}
	return s.site.Query(group, query)
}

func (s farSite) Propose(group fsm.Group, command []byte) ([]byte, error) {
	s.nowMs = time.Now().UnixMilli()
	return s.site.Propose(group, command)
}

func TestHeldBytesExpireWithManyDistantTorrentShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, shard := farSite{newSite(t, model.DefaultPolicy(60_000, 60_000))}, layout.MemberGroups()[0]
		s.nowMs = time.Now().UnixMilli()
		s.hold(outbox.Batch{})
		housekeeper := Housekeeper{Caller: s, Layout: layout.Fixed(), Together: panics.Together}
		housekeeper.Layout = fsm.Layout{TorrentShards: 48, MemberShards: layout.MemberShards}.Fixed()
		for range expiryMs / 1000 {
			if err := housekeeper.Tend(shard); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if account, _ := ledger.GetMember.Call(s, shard, new(model.MemberID(2))); account.Forfeited != 1000 {
			t.Errorf("%d bytes are forfeited", account.Forfeited)
		}
	})
}

func TestRoundsOfAllShardsTakeAsLongWithManyAsWithFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := model.DefaultPolicy(60_000, 60_000)
		s := answersSlowly{}
		for name, round := range map[string]func(fsm.ShardMap){
			"hidden downloads": func(shards fsm.ShardMap) { _ = SpreadGhosts(s, panics.Together, shards, &policy) },
			"served time": func(shards fsm.ShardMap) {
				all := torrentShards{Housekeeper: Housekeeper{Caller: s, Layout: shards, Together: panics.Together}}
				all.HaveServed(0, 0, layout.MemberGroups()[0])
			},
		} {
			took := func(torrentShards int) time.Duration {
				began := time.Now()
				round(fsm.Layout{TorrentShards: torrentShards, MemberShards: 1}.Fixed())
				return time.Since(began)
			}
			if few, many := took(1), took(96); few == 0 || many != few {
				t.Errorf("%s: a round takes %s with one shard, and %s with 96", name, few, many)
			}
		}
	})
}

// answersSlowly is distant shards that hold nothing.
type answersSlowly struct{}

func (answersSlowly) Query(group fsm.Group, query []byte) ([]byte, error) {
	time.Sleep(time.Second)
	return StateMachines(layout, model.DefaultPolicy(60_000, 60_000))(group, new(fsm.MemoryArchive)).Query(query), nil
}

func (answersSlowly) Propose(fsm.Group, []byte) ([]byte, error) {
	time.Sleep(time.Second)
	return []byte{fsm.ReplyOK}, nil
}
