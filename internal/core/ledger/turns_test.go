package ledger

import (
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// enqueue delivers findings and their usage, and judges nothing.
func (f *fixture) enqueue(findings ...evidence.Finding) {
	f.Helper()
	f.seq++
	batch := outbox.Batch{Source: source, Seq: f.seq, Findings: findings}
	for _, finding := range findings {
		batch.Usage = append(batch.Usage, outbox.Usage{Member: finding.Member, InfoHash: finding.InfoHash, Uploaded: finding.Claimed})
	}
	if err := Prepare(f.Twins, group, &batch, false); err != nil {
		f.Fatal(err)
	}
	call(f, Enqueue, PermittedBatch{Batch: batch})
}

func (f *fixture) judgeTurn() {
	f.Helper()
	if err := Judge(f.Twins, group, new(call(f, NextTurn, codec.Empty{})), nil); err != nil {
		f.Fatal(err)
	}
}

// The first claim earns an allowance that covers one of the other two, which are excused and have different multipliers.
func TestTheOrderOfDeliveryDoesNotMoveTheAllowance(t *testing.T) {
	const bytes = 100 * mebibyte
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		f := start(t)
		findings := []evidence.Finding{f.finding(1, 10*bytes, 10*bytes), f.finding(1, bytes, 0), f.finding(1, bytes, 0)}
		findings[1].Excused, findings[2].Excused, findings[2].Weighted = bytes, bytes, bytes
		for _, i := range order {
			findings[i].InfoHash = model.InfoHash{byte(i)}
			f.enqueue(findings[i])
		}
		f.judgeTurn()
		if got := call(f, GetMember, 1); got.Awarded != 22*bytes || got.Pending() != 0 {
			t.Errorf("the order %v awards %d bytes and leaves %d pending", order, got.Awarded, got.Pending())
		}
		f.checkHistory()
	}
}

func TestATurnOfSeveralPagesLeavesLaterWindowsWaiting(t *testing.T) {
	const members = judgedAtOnceMax + 1
	f := start(t)
	var findings []evidence.Finding
	for member := range model.MemberID(members) {
		findings = append(findings, f.finding(1+member, mebibyte, mebibyte))
	}
	f.enqueue(findings...)
	f.NowMs += windowMs
	f.enqueue(f.finding(1, 7, 7))
	f.judgeTurn()
	if first, last := call(f, GetMember, 1), call(f, GetMember, members); first.Pending() != 7 || last.Pending() != 0 {
		t.Errorf("the first member has %d bytes pending, and the last %d", first.Pending(), last.Pending())
	}
}

func TestACourierOfLevel4OvertakesNoWaitingFinding(t *testing.T) {
	f := start(t)
	held := f.finding(1, mebibyte, 0)
	f.enqueue(held)
	f.deliverFinding(evidence.Finding{
		Version: evidence.Version2, Member: 1, InfoHash: held.InfoHash, WindowStartMs: held.WindowStartMs + windowMs,
		Released: mebibyte, ReleasedWeighted: 2 * mebibyte, Releases: []evidence.Release{{AgeMs: windowMs, Bytes: mebibyte, Weighted: 2 * mebibyte}},
	})
	f.judgeTurn()
	f.judgeTurn()
	if got := call(f, GetMember, 1).Credited; got != mebibyte {
		t.Errorf("%d bytes of a released MiB are credited", got)
	}
}

func TestAFindingThatWaitsLongKeepsItsCountOfFreeCopies(t *testing.T) {
	f := start(t)
	for range 4 {
		f.deliver(f.freeBatch(2, 1, mebibyte))
	}
	f.enqueue(f.freeBatch(2, 1, mebibyte).Findings...)
	f.NowMs += 2 * freeCachedMs
	f.enqueue(f.freeBatch(3, 1, mebibyte).Findings...)
	f.judgeTurn()
	if got := call(f, GetMember, 1); got.Credited >= 5*mebibyte || got.Credited+got.JudgedHeld() != 5*mebibyte {
		t.Errorf("of five free copies of a MiB, %d bytes are credited and %d held", got.Credited, got.JudgedHeld())
	}
}

func TestRestoresAndSalvagesSeeWaitingFindings(t *testing.T) {
	f, two := start(t), fsm.Layout{TorrentShards: 1, MemberShards: 2}
	want := MemberIDs{1, 2, 3, 4, 5, 6}
	for _, member := range want {
		f.enqueue(f.finding(member, mebibyte, mebibyte))
	}
	var got MemberIDs
	for _, part := range two.MemberGroups() {
		shard := New(group, layout, f.policy, f.Archive)
		if err := shard.Restore(f.Leader.Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		shard.Divide(part, two)
		if err := shard.EachFinding(f.Archive, func(finding *evidence.Finding) { got = append(got, finding.Member) }); err != nil {
			t.Fatal(err)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the divided shards have findings of %v", got)
	}
	if batch, delivers := DeliveryIn(Enqueue.Encode(&PermittedBatch{Batch: outbox.Batch{Seq: 9}})); !delivers || batch.Seq != 9 {
		t.Errorf("Enqueue passes for a delivery: %v, of batch %d", delivers, batch.Seq)
	}
}

// pageCounter counts the commands that pass through it.
type pageCounter struct {
	fsm.Caller
	pages int
}

func (c *pageCounter) Propose(group fsm.Group, command []byte) ([]byte, error) {
	c.pages++
	return c.Caller.Propose(group, command)
}

func TestShortPagesJudgeAsLongOnesDo(t *testing.T) {
	const members = 2*shortPageFindings + 1
	judged := func(pace Pace) (pages int, accounts []byte) {
		f := start(t)
		var findings []evidence.Finding
		for i := range int64(members) {
			findings = append(findings, f.finding(model.MemberID(1+i%50), mebibyte+i, i%3*mebibyte/2))
			findings[i].InfoHash = model.InfoHash{byte(i / 50)}
		}
		f.enqueue(findings...)
		counter := pageCounter{Caller: f.Twins}
		if err := JudgeInParts(&counter, group, new(call(f, NextTurn, codec.Empty{})), nil, pace); err != nil {
			t.Fatal(err)
		}
		for member := range model.MemberID(50) {
			accounts = codec.Append(accounts, new(call(f, GetMember, 1+member)))
		}
		return counter.pages, accounts
	}
	long, want := judged(nil)
	var told []int
	short, got := judged(func(done int) bool { told = append(told, done); return true })
	if !slices.Equal(told, []int{0, shortPageFindings, 2 * shortPageFindings}) {
		t.Errorf("the pace was told %v", told)
	}
	if long != 1 || short != 3 || !slices.Equal(got, want) {
		t.Errorf("%d long pages and %d short ones, with equal accounts: %v", long, short, slices.Equal(got, want))
	}
}
