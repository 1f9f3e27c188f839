package v1_test

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// goldenDigest covers every byte that scorer version 1 produces for TestGolden.
// Windows that are already recorded must replay, so a change of behaviour after a
// release is a new score.Version with a digest of its own.
const goldenDigest = "ce53f354edb8b2d2376ba4dfbad71be7e351cef5caf732555112566866e6fd1b"

// release plays a fresh swarm of which members 1 to 8 claim nine times their
// upload. It uses only integers, so that its events are the same on every CPU.
func (k *tracker) release(random *rand.Rand) {
	s := k.swarm(gB + random.Int64N(gB))
	members := random.Perm(30)[:5+random.IntN(20)]
	weights, total := make([]int64, len(members)), int64(0)
	for i, member := range members {
		weights[i] = (1 + random.Int64N(4)) << (member % 6)
		total += weights[i]
	}
	host, lying := model.HostID(1+random.IntN(4)), random.IntN(3) > 0
	for i, index := range members {
		member, sent := model.MemberID(index+1), model.Scale(s.size*int64(len(members)), weights[i], total)
		claimed, middle := sent, 20+random.Int64N(100)
		if lying && member <= 8 {
			claimed *= 9
		}
		half := s.download(member, k.during(middle-100, middle))
		half.Uploaded, half.Downloaded, half.LeftAfter = claimed/3, s.size/2, s.size-s.size/2
		if random.IntN(15) == 0 {
			s.silent = append(s.silent, evidence.Silent{Member: member, LastAtMs: half.ToMs, Left: half.LeftAfter})
			continue
		}
		rest := s.download(member, k.during(middle, middle+100))
		rest.Uploaded, rest.Downloaded, rest.LeftBefore = claimed-claimed/3, s.size-s.size/2, s.size-s.size/2
		s.witness(host, member, k.during(20, 100), sent/200*random.Int64N(4))
		s.observations[len(s.observations)-1].UnchokedMs = 20_000 + random.Int64N(60_000)
	}
}

func TestGolden(t *testing.T) {
	const proxy, faker = 100, 101
	a := newAuditor(t, 1, 12, 3)
	for range 20 {
		a.release(a.random)
		a.audit(proxy, tripling, 3)
		a.audit(faker, fakingAlways, 4)
	}
	a.drain()
	// The digest is worth little unless the run reached every kind of ending.
	a.wantStanding(proxy, judge.Convicted)
	a.wantStanding(faker, judge.Convicted)
	a.wantStanding(6, judge.Suspect)
	a.wantStanding(30, judge.Good)
	a.wantCredit(30, 95, 100)
	if digest := hex.EncodeToString(a.digest.Sum(nil)); digest != goldenDigest {
		t.Errorf("digest is %s", digest)
	}
}
