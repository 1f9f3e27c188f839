package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func TestEachSnatchOfOneDeliveryIsRecorded(t *testing.T) {
	f := start(t)
	f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, InfoHash: model.InfoHash{1}, Snatches: 3, SeededMs: 70}}})
	list := call(f, Snatches, SnatchesRequest{Member: 1})
	if len(list) != 3 || list[0].N != 1 || list[2].N != 3 {
		t.Errorf("the list is %v", list)
	}
	var snatches, seededMs int64
	for _, activity := range call(f, ReadFeed, FeedCursor{}).Activity {
		if seededMs += activity.SeededMs; activity.Snatched {
			snatches++
		}
	}
	if snatches != 3 || seededMs != 70 {
		t.Errorf("the feed has %d snatches and %d ms", snatches, seededMs)
	}
}

func TestAFractionOfAPercentIsChargedExactlyInAnyBatches(t *testing.T) {
	const parts, partBytes = 100, 12_345
	for _, millionths := range []int64{1, 5000, 125_000, 333_333, 1000 * model.Million} {
		f := start(t)
		for range parts {
			f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, Downloaded: partBytes, DownPercent: model.PercentOf(millionths)}}})
		}
		if got, want := call(f, GetMember, 1).Charged, parts*partBytes*millionths/model.Million; got != want {
			t.Errorf("at %d millionths, %d bytes are charged, and not %d", millionths, got, want)
		}
	}
}

func TestARechargeAddsOnlyToCharged(t *testing.T) {
	f := startWithTransfers(t)
	f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, InfoHash: model.InfoHash{1}, Downloaded: 1000}}})
	f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, InfoHash: model.InfoHash{1}, Recharged: 1000, DownPercent: 50}}})
	account, pair := call(f, GetMember, 1), f.listPairs(1)[Pair{1, model.InfoHash{1}}]
	if want := (Amounts{Downloaded: 1000, Charged: 500}); account.amounts() != want || pair.Amounts != want {
		t.Errorf("the account has %+v, and the torrent %+v", account.amounts(), pair)
	}
}
