package proof_test

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

var chainSeeds = flag.Uint64("chain-seeds", 3000, "how many clients TestAChainEqualsItsRecord plays")

// observeStored is the long way of a record that is stored as in an account.
func observeStored(stored []byte, a *model.Announce, at proof.Arrival) (next []byte, before, after proof.Reading, out proof.Outcome, err error) {
	var r proof.Record
	if len(stored) > 0 {
		c := codec.Decoder(stored)
		c.SetSparse()
		if r.Code(&c); c.Finish() != nil {
			return nil, before, after, out, c.Err()
		}
	}
	head := codec.Decoder(stored)
	if head.SetSparse(); len(stored) > 0 && proof.ReadLatest(&head) != r.Latest() {
		panic("ReadLatest differs from the decoded record's Latest")
	}
	before, out = r.Latest(), r.Observe(a, at)
	c := codec.Encoder(nil)
	c.SetSparse()
	r.Code(&c)
	return c.Buffer(), before, r.Latest(), out, nil
}

// checkChain reports whether the chain admits a, and fails if it then differs from the long way.
func checkChain(t *testing.T, chain *proof.Chain, stored []byte, a *model.Announce, at proof.Arrival) (admitted bool) {
	if !chain.Admits(stored, a, at.NowMs, at.Policy) {
		return false
	}
	want, before, after, out, err := observeStored(stored, a, at)
	short := proof.Outcome{
		Uploaded: chain.Rise().Up, Downloaded: chain.Rise().Down, Age: proof.Newest, ReadAfterMs: chain.ReadAfterMs, SinceMs: out.SinceMs, MayAsk: out.MayAsk,
	}
	got := chain.Append(nil)
	chain.IssueReceipt(&short.Receipt)
	if err == nil && !bytes.Equal(got, want) && !isCanonical(stored) {
		got = canonical(got) // a changed bit has made bytes that no encoder writes
	}
	if err != nil || short != out || chain.Before != before || chain.After != after || !bytes.Equal(got, want) {
		t.Fatalf("%x with %+v at %d (%v):\nshort %x %+v\nlong  %x %+v", stored, a, at.NowMs, err, got, short, want, out)
	}
	return true
}

func canonical(stored []byte) []byte {
	var r proof.Record
	in, out := codec.Decoder(stored), codec.Encoder(nil)
	in.SetSparse()
	out.SetSparse()
	r.Code(&in)
	r.Code(&out)
	return out.Buffer()
}

func isCanonical(stored []byte) bool { return bytes.Equal(stored, canonical(stored)) }

func flipped(b []byte, random *rand.Rand) []byte {
	if b = bytes.Clone(b); len(b) > 0 {
		b[random.IntN(len(b))] ^= 1 << random.IntN(8)
	}
	return b
}

// upset does one of the things to a client's next announce that take it off the short path, or come near that.
func upset(a *model.Announce, sent []model.Announce, random *rand.Rand) {
	switch random.IntN(16) {
	case 0:
		a.Event = model.Event(random.IntN(5))
	case 1:
		a.Event, a.Uploaded, a.Downloaded = model.EventStarted, 0, 0
	case 2:
		a.Event = model.EventStopped
	case 3:
		*a = sent[random.IntN(len(sent))]
	case 4:
		a.Echo = sent[random.IntN(len(sent))].Echo
	case 5:
		a.Echo = model.ReceiptOf(flipped(a.Echo.Bytes(), random))
	case 6:
		a.Addr = netip.AddrPortFrom(a.Addr.Addr(), 6881+uint16(random.IntN(2)))
	case 7:
		a.URL = uint32(random.IntN(3)) << random.IntN(16)
	case 8:
		a.Downloaded -= random.Int64N(1 + a.Downloaded/2)
	case 9:
		a.Uploaded = random.Int64() >> random.IntN(20)
	case 10:
		a.Left = random.Int64() >> random.IntN(64)
	case 11:
		a.CountOnly, a.OldPasskey = true, random.IntN(2) == 0
	case 12:
		a.Unread, a.NoRedirect = random.IntN(2) == 0, true
	case 13:
		a.Seq = uint64(len(sent))
	case 14:
		a.PeerID[18]++
	case 15:
		a.Corrupt = 1 << 20
	}
}

func TestAChainEqualsItsRecord(t *testing.T) {
	chain, policies := new(proof.Chain), []model.Policy{policy, model.FifthLevelPolicy(intervalMs, intervalMs), model.FourthLevelPolicy(15_000, 15_000)}
	var calm, calmAdmitted, upsetAdmitted, damagedAdmitted int
	for seed := range *chainSeeds {
		random := rand.New(rand.NewPCG(seed, 7))
		a := announceOf([]string{"-qB4520-", "-lt0D80-", "A2-1-36-", "-TR3000-", "-TR4060-", unmeasured}[random.IntN(6)], model.EventStarted, 0)
		a.Left = random.Int64N(1<<34) * random.Int64N(2)
		gapMs, busyOneIn := []int64{2, 20_000, 100_000, intervalMs}[random.IntN(4)], 1+random.IntN(4)
		upsetOneIn := []int{0, 40, 8}[seed%3]
		at := proof.Arrival{NowMs: epochMs, Policy: &policies[random.IntN(len(policies))]}
		var stored []byte
		var sent []model.Announce
		for step := range 40 {
			own := a
			if sent = append(sent, a); upsetOneIn > 0 && random.IntN(upsetOneIn) == 0 {
				if upset(&a, sent, random); random.IntN(2) == 0 { // it lasts
					own.Addr, own.URL, own.Uploaded, own.Downloaded, own.Left = a.Addr, a.URL, a.Uploaded, a.Downloaded, a.Left
					own.PeerID = a.PeerID
				}
			}
			admitted := bitOf(checkChain(t, chain, stored, &a, at))
			if upsetOneIn > 0 {
				upsetAdmitted += admitted
			} else if step >= 2 && (step >= 3 || proof.IsMeasured(&a.PeerID)) {
				calm, calmAdmitted = calm+1, calmAdmitted+admitted
			}
			damagedAdmitted += bitOf(checkChain(t, chain, flipped(stored, random), &a, at))
			var out proof.Outcome
			stored, _, _, out, _ = observeStored(stored, &a, at)
			a, at.NowMs = own, at.NowMs+random.Int64N(gapMs)
			if a.Event, a.Echo = model.EventNone, out.Receipt; random.IntN(busyOneIn) == 0 {
				fetched := min(a.Left, random.Int64N(1<<random.IntN(30)))
				a.Uploaded, a.Downloaded, a.Left = model.Add(a.Uploaded, random.Int64N(1<<random.IntN(36))), a.Downloaded+fetched, a.Left-fetched
			}
		}
	}
	if calmAdmitted != calm || upsetAdmitted < 10_000 || damagedAdmitted < 1000 {
		t.Errorf("the chain took %d of %d usual announces, %d of upset clients and %d with damaged records", calmAdmitted, calm, upsetAdmitted, damagedAdmitted)
	}
}

// A client is paused now and then, and most of its resumes are heard. Some draw a new key for each run.
func TestAChainEqualsTheRecordOfAResumedClient(t *testing.T) {
	chain, policies := new(proof.Chain), []model.Policy{policy, policy, model.FifthLevelPolicy(intervalMs, intervalMs), model.FourthLevelPolicy(15_000, 15_000)}
	var calm, calmAdmitted, resumedAdmitted, damagedAdmitted int
	for seed := range *chainSeeds {
		random := rand.New(rand.NewPCG(seed, 8))
		a := announceOf([]string{"-qB4520-", "-qB4520-", "-lt0D80-", "A2-1-36-", "-TR4060-", unmeasured}[random.IntN(6)], model.EventStarted, 0)
		a.Left = random.Int64N(1<<34) * random.Int64N(2)
		gapMs, busyOneIn, pauseOneIn := []int64{2, 20_000, 100_000, intervalMs}[random.IntN(4)], 1+random.IntN(4), 3+random.IntN(20)
		at := proof.Arrival{NowMs: epochMs, Policy: &policies[random.IntN(len(policies))]}
		isCalm := seed%2 == 0
		var stored []byte
		var sent []model.Announce
		pauses := 0
		for range 60 {
			own := a
			if sent = append(sent, a); !isCalm && random.IntN(16) == 0 {
				upset(&a, sent, random)
			}
			admitted := bitOf(checkChain(t, chain, stored, &a, at))
			if resumedAdmitted += admitted * min(pauses, 1); isCalm && pauses > 0 && a.Event == model.EventNone && proof.IsLibtorrent(&a.PeerID) && at.Policy == &policies[0] {
				calm, calmAdmitted = calm+1, calmAdmitted+admitted
			}
			damagedAdmitted += bitOf(checkChain(t, chain, flipped(stored, random), &a, at))
			if arrives := isCalm || random.IntN(16) > 0; arrives {
				var out proof.Outcome
				stored, _, _, out, _ = observeStored(stored, &a, at)
				own.Echo = out.Receipt
			}
			if a, at.NowMs = own, at.NowMs+random.Int64N(gapMs); a.Event == model.EventStopped {
				a.Event, a.Uploaded, a.Downloaded, pauses = model.EventStarted, 0, 0, pauses+1
				a.Key += uint64(bitOf(!isCalm && random.IntN(2) == 0))
				continue
			}
			if a.Event = model.EventNone; random.IntN(pauseOneIn) == 0 {
				a.Event = model.EventStopped
			}
			if random.IntN(busyOneIn) == 0 {
				fetched := min(a.Left, random.Int64N(1<<random.IntN(30)))
				a.Uploaded, a.Downloaded, a.Left = a.Uploaded+random.Int64N(1<<random.IntN(36)), a.Downloaded+fetched, a.Left-fetched
			}
		}
	}
	if t.Logf("the chain took %d of %d usual announces after a pause, %d of any client and %d with damaged records", calmAdmitted, calm, resumedAdmitted, damagedAdmitted); calmAdmitted < calm*3/4 || resumedAdmitted < 10_000 || damagedAdmitted < 1000 {
		t.Error("that is too few")
	}
}

func bitOf(set bool) int {
	if set {
		return 1
	}
	return 0
}
