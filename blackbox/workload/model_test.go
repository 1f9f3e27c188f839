package workload

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/client"
	"github.com/lanternhold/lanternhold/blackbox/record"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/frontend/query"
)

// A miniature stands in for the cluster, so that a client can be played from a seed. It is one real torrent shard,
// behind a network that refuses, repeats and delays requests as kills and pauses do.
type miniature struct {
	t       *testing.T
	random  *rand.Rand
	shard   *torrent.Shard
	policy  model.Policy
	cursors torrent.Cursors
	nowMs   int64
	// switchMs is when the shard is raised to the newest feature level.
	switchMs int64
	// One request in faultOdds meets a fault.
	faultOdds int
	underWay  []lateRequest
	// node has served the last request.
	node uint8

	counted, owed amounts
	claims        []record.Claim
	// totals has what was counted after each request.
	totals []record.Claim
	// broken is the first promise that was broken.
	broken string
}

type amounts struct{ up, down int64 }

func (a amounts) covers(b amounts) bool { return a.up >= b.up && a.down >= b.down }

func (a amounts) plus(c record.Claim) amounts {
	return amounts{a.up + c.Uploaded, a.down + c.Downloaded}
}

type lateRequest struct {
	client.Announce
	atMs int64
	read bool
}

const (
	beginningMs = 20_000 * model.DayMs
	intervalMs  = 2000
)

var oneShard = fsm.Layout{TorrentShards: 1, MemberShards: 1}

func newMiniature(t *testing.T, seed uint64, level model.Level) *miniature {
	m := &miniature{t: t, random: rand.New(rand.NewPCG(seed, 0)), nowMs: beginningMs, policy: model.DefaultPolicy(intervalMs, intervalMs)}
	if m.policy.Level = level; level == model.Level1 {
		m.policy = model.FirstLevelPolicy(intervalMs, intervalMs)
	}
	m.faultOdds = []int{10, 30, 300}[m.random.IntN(3)]
	m.shard = torrent.New(oneShard.TorrentGroups()[0], oneShard, m.policy, new(fsm.MemoryArchive))
	m.pause(0)
	return m
}

func (m *miniature) Propose(_ fsm.Group, command []byte) ([]byte, error) {
	return slices.Clone(m.shard.Apply(fsm.Stamp{AtMs: m.nowMs}, command, true)), nil
}

func (m *miniature) Query(_ fsm.Group, question []byte) ([]byte, error) {
	return m.shard.Query(question), nil
}

func ask[Request, Response any](m *miniature, op *fsm.Op[*torrent.Shard, Request, Response], request Request) Response {
	response, err := op.Call(m, oneShard.TorrentGroups()[0], &request)
	m.must(err)
	return response
}

func (m *miniature) must(err error) {
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *miniature) show(format string, args ...any) {
	if *modelShown {
		m.t.Logf("%6d %s", m.nowMs-beginningMs, fmt.Sprintf(format, args...))
	}
}

func (m *miniature) now() record.Time { return record.Time(m.nowMs * 1000) }

func (m *miniature) heldTo() int32 { return int32(m.policy.Level) }

func (m *miniature) grace() time.Duration { return time.Second }

func (m *miniature) pause(d time.Duration) bool {
	untilMs := m.nowMs + d.Milliseconds()
	slices.SortStableFunc(m.underWay, func(a, b lateRequest) int { return int(a.atMs - b.atMs) })
	for ; len(m.underWay) > 0 && m.underWay[0].atMs <= untilMs; m.underWay = m.underWay[1:] {
		m.nowMs = m.underWay[0].atMs
		m.serve(m.underWay[0].Announce, m.underWay[0].read, "late")
	}
	if m.nowMs = untilMs; m.switchMs != 0 && m.nowMs >= m.switchMs && !m.policy.Has(NewestLevel) {
		m.policy.Raise(NewestLevel)
		ask(m, torrent.SetPolicy, m.policy)
		m.show("the switch")
	}
	ask(m, torrent.Tick, torrent.TickRequest{Served: true})
	m.collect()
	return true
}

func (m *miniature) collect() {
	for more := true; more; {
		deliveries := ask(m, torrent.Cut, m.cursors)
		for _, d := range deliveries {
			for _, usage := range d.Batch.Usage {
				m.counted = amounts{m.counted.up + usage.Uploaded, m.counted.down + usage.Downloaded}
			}
			m.cursors = torrent.Cursors{outbox.Cursor{Destination: d.Destination, Seq: d.Batch.Seq}}
		}
		more = len(deliveries) > 0
	}
	m.totals = append(m.totals, record.Claim{Span: record.Span{To: m.now()}, Uploaded: m.counted.up, Downloaded: m.counted.down})
}

// serve has any node apply a, and follows a redirect if the reply is read. It returns the last reply's tracker id.
func (m *miniature) serve(a client.Announce, read bool, note string) string {
	parsed := model.Announce{}
	target, err := query.ParseTarget(a.URI())
	m.must(err)
	_, err = query.Announce(target.Query, netip.MustParseAddr("127.0.0.1"), &parsed)
	m.must(err)
	parsed.Member, parsed.Terms = 1, model.Terms{Size: torrentBytes, PieceLength: 1 << 20, UpPercent: 100, DownPercent: 100}
	if m.node = uint8(m.random.IntN(3)); m.policy.Has(model.Level3) {
		parsed.URL = 1 + uint32(m.node)
	}
	reply := m.apply(&parsed, note)
	if read && !reply.Ticket.Empty() {
		parsed.Ticket, parsed.NoRedirect = reply.Ticket, true
		reply = m.apply(&parsed, note+" with a ticket")
	}
	if reply.TrackerID.Chain != 0 {
		return string(reply.TrackerID.Append(nil))
	} else if !reply.Receipt.Empty() {
		return string(reply.Receipt.Append(nil))
	}
	return ""
}

// apply logs a. At a failover that may happen twice, and the second reply is sent.
func (m *miniature) apply(a *model.Announce, note string) (reply model.AnnounceReply) {
	encoded, _ := m.Propose(oneShard.TorrentGroups()[0], torrent.AppendAnnounce(nil, a))
	m.must(torrent.DecodeAnnounceReply(encoded, &reply))
	before := m.counted
	m.collect()
	m.show("%s key %03x URL %d seq %d %-7v %d and %d, echo %t: counts %d and %d, asks %t; %s", a.PeerID[17:], a.Key%4096, a.URL, a.Seq, a.Event, a.Uploaded, a.Downloaded,
		!a.Echo.Empty() || a.TrackerID.Chain != 0, m.counted.up-before.up, m.counted.down-before.down, !reply.Ticket.Empty(), note)
	if m.random.IntN(5*m.faultOdds) == 0 {
		m.nowMs++
		return m.apply(a, note+" again")
	}
	return reply
}

// dispatch sends a request that its client does not wait for. A paused node holds it for seconds.
func (m *miniature) dispatch(a client.Announce, read bool) {
	delayMs := m.random.Int64N(10)
	if m.random.IntN(m.faultOdds) < 3 {
		delayMs = m.random.Int64N([]int64{100, 400, 2500, 8000}[m.random.IntN(4)])
	}
	m.underWay = append(m.underWay, lateRequest{a, m.nowMs + delayMs, read})
}

func (m *miniature) resend(a client.Announce) {
	m.dispatch(a, false)
	m.pause(10 * time.Millisecond)
}

func (m *miniature) pauseUpTo(d time.Duration) {
	m.pause(time.Millisecond + time.Duration(m.random.Int64N(int64(d))))
}

// try is one attempt. One that fails may have been logged, or be logged later.
func (m *miniature) try(a client.Announce) (id string, ok bool) {
	m.pauseUpTo(10 * time.Millisecond)
	if m.random.IntN(m.faultOdds) == 0 {
		fate := m.random.IntN(6)
		switch fate {
		case 0:
			m.serve(a, m.random.IntN(2) == 0, "unanswered")
		case 1:
			m.dispatch(a, false)
		}
		if m.pauseUpTo([]time.Duration{50 * time.Millisecond, time.Second, 10 * time.Second}[m.random.IntN(3)]); fate < 4 {
			return "", false
		}
	}
	defer m.pause(time.Millisecond)
	return m.serve(a, true, "answered"), true
}

func (m *miniature) deliver(a client.Announce) (string, record.Time, bool) {
	for {
		if id, ok := m.try(a); ok {
			return id, m.now(), true
		}
		m.pause(retryPause)
	}
}

// addClaims requires them to have counted, as a read with `complete_through` and a backup do.
func (m *miniature) addClaims(claims []record.Claim) {
	for _, claim := range claims {
		if m.claims = append(m.claims, claim); !claim.Unproven {
			m.owed = m.owed.plus(claim)
		}
	}
	if !m.counted.covers(m.owed) {
		m.broken = "late"
		m.show("%v is owed, and %v has counted", m.owed, m.counted)
	}
}

// judge says in a word which check of promise 1 the black box would fail, if any.
func (m *miniature) judge() string {
	m.pause(10 * time.Second)
	slices.SortFunc(m.claims, func(a, b record.Claim) int { return int(a.From - b.From) })
	var sent amounts
	for _, total := range m.totals {
		for ; len(m.claims) > 0 && m.claims[0].From <= total.To; m.claims = m.claims[1:] {
			sent = sent.plus(m.claims[0])
		}
		if !sent.covers(amounts{}.plus(total)) {
			m.broken = "ahead"
			m.show("%v was sent by %d, and %v had counted", sent, total.To.Millis()-beginningMs, amounts{}.plus(total))
		}
	}
	switch {
	case !sent.covers(m.counted):
		return "high"
	case !m.counted.covers(m.owed):
		return "low"
	}
	return m.broken
}
