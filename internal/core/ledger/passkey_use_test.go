package ledger

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

var (
	homeEndpoint  = outbox.Endpoint{Address: 0x1111_1111_1111_1111, Port: 6882}
	thiefEndpoint = outbox.Endpoint{Address: 0x2222_2222_2222_2223, Port: 6882}
)

func (f *fixture) announceFrom(endpoint outbox.Endpoint) {
	f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, Endpoint: endpoint}}})
}

// tripleTrials has member 1 claim three times each of 30 requests, which witnesses dialled.
func (f *fixture) tripleTrials(passkey model.PasskeyTag) *Account {
	return f.tripleTrialsOf(passkey, true)
}

func (f *fixture) tripleTrialsOf(passkey model.PasskeyTag, dialled bool) *Account {
	for range 30 {
		number := call(f, NumberTrials, NumberRequest{ID: f.seq, Members: MemberIDs{1}, Key: [16]byte{byte(f.seq)}})[0]
		f.deliver(outbox.Batch{
			Usage: []outbox.Usage{{Member: 1, Uploaded: 3072}},
			Findings: []evidence.Finding{{Version: evidence.Version2, Member: 1, WindowStartMs: f.NowMs, Claimed: 3072, Trials: []evidence.Trial{{
				Kind: model.AuditTrial, Member: 1, Host: model.HostID(1 + number%12), TakeBytes: 1024, Claimed: 3072,
				Period:      model.Period{FromMs: f.NowMs, ToMs: f.NowMs + windowMs},
				TrialResult: evidence.TrialResult{Number: number, Passkey: passkey, Dialled: dialled, Concealed: f.policy.Follows(model.OwnersEvidence) && !f.byTCP},
			}}}},
		})
	}
	return new(call(f, GetMember, 1))
}

// Version 1 convicted the owner of a stolen passkey.
func TestASecondEndpointAsksForANewPasskey(t *testing.T) {
	for _, c := range []struct {
		level   model.Level
		daysAgo int64
		want    conviction.Status
	}{
		{model.Level2, 0, conviction.AtBar}, {model.Level2, 90, conviction.AtBar}, {model.Level2, 92, conviction.Proven},
		{model.Level3, 0, conviction.AtBar}, {model.Level3, 92, conviction.AtBar}, {model.Level3, 1000, conviction.AtBar},
	} {
		policy := model.DefaultPolicy(windowMs, windowMs)
		policy.Level = c.level
		f := startWith(t, policy)
		f.announceFrom(homeEndpoint)
		f.announceFrom(thiefEndpoint)
		f.NowMs += c.daysAgo * model.DayMs
		f.announceFrom(thiefEndpoint)
		if a := f.tripleTrials(1); a.Conviction().Status() != c.want || (a.Standing == judge.Convicted) != (c.want == conviction.Proven) {
			t.Errorf("at level %d, with the owner seen %d days ago: status %d, and %v", c.level, c.daysAgo, a.Conviction().Status(), a.Standing)
		}
		if a := f.tripleTrials(2); a.Standing != judge.Convicted {
			t.Errorf("under a new passkey: %v", a.Standing)
		}
	}
}

func TestAScrapeIsAnotherEndpointOnlyAtAnotherAddress(t *testing.T) {
	here, elsewhere := outbox.Endpoint{Address: thiefEndpoint.Address}, outbox.Endpoint{Address: homeEndpoint.Address}
	otherPort := outbox.Endpoint{Address: here.Address, Port: 7}
	for _, c := range []struct {
		seen []outbox.Endpoint
		want conviction.Status
	}{
		{[]outbox.Endpoint{here, thiefEndpoint, here, thiefEndpoint, here}, conviction.Proven},
		{[]outbox.Endpoint{elsewhere, thiefEndpoint}, conviction.AtBar},
		{[]outbox.Endpoint{thiefEndpoint, elsewhere, thiefEndpoint}, conviction.AtBar},
		{[]outbox.Endpoint{otherPort, here, thiefEndpoint}, conviction.AtBar},
	} {
		f := start(t)
		f.say(1, thiefEndpoint.Address, true)
		for _, endpoint := range c.seen {
			f.announceFrom(endpoint)
		}
		if got := f.tripleTrials(1).Conviction().Status(); got != c.want {
			t.Errorf("after %v: status %d", c.seen, got)
		}
	}
}

func TestAnEndpointIsKeptAsAKeyedHash(t *testing.T) {
	shard := New(group, layout, model.DefaultPolicy(windowMs, windowMs), new(fsm.MemoryArchive))
	shard.passkeyUse.seeEndpoint(&outbox.Usage{Member: 1, Endpoint: homeEndpoint}, 1)
	for key := range byte(2) {
		shard.Apply(fsm.Stamp{AtMs: 2}, NumberTrials.Encode(&NumberRequest{Key: [16]byte{1, key}}), false)
		shard.passkeyUse.seeEndpoint(&outbox.Usage{Member: 1, Endpoint: homeEndpoint}, 3)
	}
	if bare := bytes.Contains(shard.Snapshot(nil), binary.AppendUvarint(nil, homeEndpoint.Address)); bare || !shard.passkeyUse.passkeyUse(1, 4, shard.policy()).Sole {
		t.Errorf("the digest is in the snapshot: %v; custody %+v", bare, shard.passkeyUse.passkeyUse(1, 4, shard.policy()))
	}
}

// Version 1 listed the first 128 suspects, and never any other.
func TestTargetsTakeTurnsByBytesAtStake(t *testing.T) {
	f := start(t)
	for member := range model.MemberID(20) {
		claimed := int64(1+member/10*9) * 100 * mebibyte
		f.deliver(outbox.Batch{
			Usage:    []outbox.Usage{{Member: 1 + member, Uploaded: claimed}},
			Findings: []evidence.Finding{{Version: evidence.Version2, Member: 1 + member, WindowStartMs: f.NowMs, Claimed: claimed}},
		})
		call(f, NumberTrials, NumberRequest{ID: f.seq, Members: MemberIDs{1 + member}})
	}
	turns, small := map[model.MemberID]int{}, 0
	for seed := range uint64(500) {
		for _, target := range call(f, AuditTargets, TargetsRequest{NowMs: f.NowMs, Limit: 2, Seed: seed}) {
			turns[target.Member]++
			if target.Member <= 10 {
				small++
			}
		}
	}
	if len(turns) != 20 || small < 60 || small > 130 {
		t.Errorf("those with a tenth at stake had %d of 1000 turns: %v", small, turns)
	}
}
