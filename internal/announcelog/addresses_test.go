package announcelog

import (
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// of returns copies of a member's slots, oldest first.
func (t *table) of(member model.MemberID) (slots []slot) {
	for q := t.find(member).queue; q.length > 0; {
		slots = append(slots, t.slots[t.pop(&q)])
	}
	return slots
}

func ask[T any, P codec.Pointer[T]](t *testing.T, answer func([]byte) ([]byte, error), question codec.Value) (reply T) {
	t.Helper()
	encoded, err := answer(codec.Encode(question))
	if err == nil {
		err = codec.Decode(encoded, P(&reply))
	}
	if err != nil {
		t.Fatal(err)
	}
	return reply
}

func TestOnlyARefusalKeepsItsAddressAndOnlyForWhoeverAsks(t *testing.T) {
	l, home := New(), netip.MustParseAddr("2001:db8::1")
	l.Add(1, &Entry{AtMicros: 1, Cause: model.CauseClientDenied, From: home})
	l.Add(1, &Entry{AtMicros: 2, Cause: model.CauseCounted, From: home, Traced: true})
	if got := Latest(ask[Entries](t, l.Answer, &Question{1, true})); len(got) != 2 || got[0].From.IsValid() || got[1].From != home {
		t.Errorf("the entries are %+v", got)
	}
	// A node of the last release asks with the id alone, and could not decode an address.
	for _, e := range ask[Entries](t, l.Answer, new(model.MemberID(1))) {
		if e.From.IsValid() {
			t.Errorf("it is told %+v", e)
		}
	}
}

func TestASearchFindsEachMembersOwnAddressAfterItsSlotsWereReused(t *testing.T) {
	const members = 200_000
	l := New()
	addressOf := func(member model.MemberID) netip.Addr {
		return netip.AddrFrom4([4]byte{10, byte(member >> 16), byte(member >> 8), byte(member)})
	}
	for i := range int64(2 * members) {
		member := model.MemberID(1 + i/2)
		l.Add(member, &Entry{AtMicros: i, Cause: model.CauseDisabled, From: addressOf(member)})
	}
	for search, want := range map[string]int{"10.0.0.0/8": SendersMax + 1, addressOf(members).String() + "/32": 1, "192.0.2.0/24": 0, "::/0": 0} {
		found := ask[Senders](t, l.Find, &Search{netip.MustParsePrefix(search)})
		for i, sender := range found {
			if sender.From != addressOf(sender.Member) || sender.Member != model.MemberID(members-i) {
				t.Fatalf("%s finds %+v in place %d", search, sender, i)
			}
		}
		if len(found) != want {
			t.Errorf("%s finds %d, want %d", search, len(found), want)
		}
	}
}
