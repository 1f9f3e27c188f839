package model

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// drawAnnounce returns an announce as a node logs it, and with rare set, one with any parts.
func drawAnnounce(random *rand.Rand, rare bool) *Announce {
	number := func() uint64 {
		if rare && random.IntN(20) == 0 {
			return random.Uint64() >> random.IntN(12)
		}
		return random.Uint64() >> (10 + random.IntN(60))
	}
	sometimes := func() uint64 {
		if rare && random.IntN(20) == 0 {
			return number()
		}
		return 0
	}
	text := func(most int) []byte {
		b := make([]byte, random.IntN(most+1)*random.IntN(2))
		for i := range b {
			b[i] = byte(random.Uint32())
		}
		return b
	}
	a := &Announce{
		Member: MemberID(number()), Key: random.Uint64() >> (random.IntN(64) * random.IntN(2)), Event: Event(random.IntN(5)), Seq: number(),
		Uploaded: int64(number()), Downloaded: int64(number()), Left: int64(number()), Corrupt: int64(number()),
		Terms:     Terms{int64(number()), int64(number()), int64(number()), Percent(number()), Percent(number()), PriceRevision(number())},
		CountOnly: sometimes() != 0, OldPasskey: sometimes() != 0, URL: uint32(number()), Admission: Admission(sometimes()),
		TrackerID: TrackerID{Chain: uint32(sometimes())}, NumWant: uint16(number()), WantPeerIDs: random.IntN(2) == 0,
		Returned: Returned{Echo: ReceiptOf(text(ReceiptBytesMax)), Unread: sometimes() != 0, NoRedirect: random.IntN(2) == 0},
		Authorization: Authorization{
			Passkey: PasskeyHash(number()), Unlisted: UnlistingNumber(number()), SiteID: number(), Private: random.IntN(2) == 0,
			Grant: TokenGrant(sometimes()), DownPercent: Percent(sometimes()), MovingIn: sometimes() != 0, TurnAtMs: int64(sometimes()),
		},
	}
	copy(a.InfoHash[:], text(20))
	copy(a.PeerID[:], text(20))
	a.UserAgent.Set(text(UserAgentBytesMax))
	if sometimes() != 0 {
		a.Ticket = ReceiptOf(text(ReceiptBytesMax))
	}
	ips := []string{"198.51.100.7", "2001:db8::7", "::ffff:198.51.100.7"}
	a.Addr = netip.AddrPortFrom(netip.MustParseAddr(ips[random.IntN(len(ips))]), uint16(number()))
	return a
}

func TestDecodeEqualsCodeOnAnyBytes(t *testing.T) {
	random, page := rand.New(rand.NewPCG(1, 7)), new(codec.Page)
	var got Announce
	for round := range 100_000 {
		encoding := codec.Encode(drawAnnounce(random, true))
		for range round % 3 {
			encoding[random.IntN(len(encoding))] ^= 1 << random.IntN(8)
		}
		if round%16 == 0 {
			encoding = append(encoding, 0)[:1+random.IntN(len(encoding)+1)]
		}
		var want Announce
		wantErr := codec.Decode(encoding, &want)
		if err := got.Decode(encoding, page); (err == nil) != (wantErr == nil) || got != want {
			t.Fatalf("%x gives %+v and %v, want %+v and %v", encoding, got, err, want, wantErr)
		}
	}
}

func TestUsualAnnouncesAreReadFromThePage(t *testing.T) {
	random, page := rand.New(rand.NewPCG(2, 7)), new(codec.Page)
	for range 10_000 {
		want, got := drawAnnounce(random, false), new(Announce)
		if encoding := codec.Encode(want); !page.Load(encoding) || got.readUsual(page) != uint(len(encoding)) || *got != *want {
			t.Fatalf("%+v is read as %+v", want, got)
		}
	}
}
