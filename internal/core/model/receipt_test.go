package model_test

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAReceiptSurvivesItsTextAndIsNoTrackerID(t *testing.T) {
	plain := regexp.MustCompile(`^[\w-]+$`)
	for size := 1; size <= model.ReceiptBytesMax; size++ {
		for _, fill := range []byte{0, 1, 0xff} {
			receipt := model.ReceiptOf(bytes.Repeat([]byte{fill}, size))
			text := receipt.Append(nil)
			if model.ParseReceipt(text) != receipt || !plain.Match(text) || len(text) > model.ReceiptTextMax {
				t.Fatalf("%d bytes of %d give %q", size, fill, text)
			}
			if id := model.ParseTrackerID(text); id != (model.TrackerID{}) {
				t.Fatalf("%q passes for %+v", text, id)
			}
		}
	}
	earlier := model.TrackerID{Chain: 1}
	for _, text := range [][]byte{nil, []byte("AA"), []byte("AA A"), earlier.Append(nil), bytes.Repeat([]byte("A"), model.ReceiptTextMax+2)} {
		if receipt := model.ParseReceipt(text); !receipt.Empty() {
			t.Errorf("%q passes for a receipt", text)
		}
	}
}

func TestReceiptsTravelInAnnouncesAndReplies(t *testing.T) {
	one, two := model.ReceiptOf([]byte("one")), model.ReceiptOf(make([]byte, model.ReceiptBytesMax))
	for _, returned := range []model.Returned{{}, {Echo: one}, {Ticket: two, NoRedirect: true}, {Echo: two, Ticket: one}, {Unread: true}} {
		sent, got := model.Announce{Member: 1, Returned: returned}, model.Announce{}
		if err := codec.Decode(codec.Encode(&sent), &got); err != nil || got != sent {
			t.Errorf("%+v arrived as %+v: %v", returned, got.Returned, err)
		}
		reply, reused := model.AnnounceReply{Receipt: returned.Echo, Ticket: returned.Ticket}, model.AnnounceReply{Receipt: two, Ticket: two}
		if err := codec.Decode(codec.Encode(&reply), &reused); err != nil || reused.Receipt != reply.Receipt || reused.Ticket != reply.Ticket {
			t.Errorf("%+v arrived as %+v: %v", reply, reused, err)
		}
	}
}
