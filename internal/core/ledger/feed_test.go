package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// consumer applies the feed by the documented rule: it pays only the rise above
// what it has already seen.
type consumer struct {
	cursor          FeedCursor
	charged, seeded map[model.MemberID]int64
	seedingPaid     int64
}

func newConsumer() *consumer {
	return &consumer{charged: map[model.MemberID]int64{}, seeded: map[model.MemberID]int64{}}
}

func (c *consumer) read(f *fixture) (more bool) {
	page := call(f, ReadFeed, c.cursor)
	for _, a := range page.Accounts {
		c.charged[a.Member] = max(c.charged[a.Member], a.Charged)
	}
	for _, a := range page.Activity {
		c.seedingPaid += min(a.SeededMs, max(0, a.MemberSeededMs-c.seeded[a.Member]))
		c.seeded[a.Member] = max(c.seeded[a.Member], a.MemberSeededMs)
	}
	c.cursor = page.Next
	return page.More
}

func (c *consumer) catchUpAndCheck(f *fixture) {
	f.Helper()
	for more := true; more; {
		more = c.read(f)
	}
	accounts, err := AllMembers(f.Twins, layout, false)
	if err != nil || len(accounts) != len(c.charged) {
		f.Fatalf("%d accounts, %d in the feed, error %v", len(accounts), len(c.charged), err)
	}
	var seeded int64
	for _, a := range accounts {
		seeded += a.SeededMs
		if c.charged[a.Member] != a.Charged {
			f.Fatalf("member %d is charged %d by the feed and %d by the ledger", a.Member, c.charged[a.Member], a.Charged)
		}
	}
	if seeded != c.seedingPaid {
		f.Errorf("the feed paid %d ms of seeding, and the ledger has %d", c.seedingPaid, seeded)
	}
}

func randomUsage(random *rand.Rand) (batch outbox.Batch) {
	for range 700 {
		batch.Usage = append(batch.Usage, outbox.Usage{
			Member: model.MemberID(1 + random.IntN(2500)), Downloaded: random.Int64N(1000), DownPercent: 50, SeededMs: random.Int64N(1000),
		})
	}
	return batch
}

func TestASlowConsumerMissesNothing(t *testing.T) {
	f, c, random := start(t), newConsumer(), rand.New(rand.NewPCG(1, 1))
	for round := range 40 {
		f.deliver(randomUsage(random))
		if round%4 == 3 && !c.read(f) {
			t.Fatal("the consumer was meant to lag")
		}
	}
	c.catchUpAndCheck(f)
	if page := call(f, ReadFeed, c.cursor); len(page.Accounts)+len(page.Activity) > 0 {
		t.Errorf("a reader that has caught up is sent %+v", page)
	}
}

// The restored cluster counts the lost bytes again, because clients' counters
// are cumulative, and it batches them differently.
func TestARestoreRepeatsNothing(t *testing.T) {
	f, c, random := start(t), newConsumer(), rand.New(rand.NewPCG(2, 2))
	first, second, third := randomUsage(random), randomUsage(random), randomUsage(random)
	f.deliver(first)
	f.deliver(second)
	c.catchUpAndCheck(f)

	restored := start(t)
	restored.deliver(first)
	restored.NowMs -= windowMs / 2 // its clock is even a little behind
	restored.deliver(outbox.Batch{Usage: append(third.Usage, second.Usage...)})
	c.cursor.RewindForRestore(0)
	c.catchUpAndCheck(restored)
}

func TestAfterARestoreTheFeedGoesOnFromTheBackupsMomentEvenOnSlowClocks(t *testing.T) {
	f, restored := start(t), start(t)
	seeding := func(ms int64) outbox.Batch { return outbox.Batch{Usage: []outbox.Usage{{Member: 1, SeededMs: ms}}} }
	f.deliver(seeding(1))
	restored.deliver(seeding(1))
	momentMs := f.NowMs + 10*windowMs
	f.NowMs = momentMs + windowMs
	f.deliver(seeding(2))
	cursor := call(f, ReadFeed, FeedCursor{}).Next

	restored.Leader.(*Shard).ResumeFeed(momentMs)
	restored.Follower.(*Shard).ResumeFeed(momentMs)
	restored.deliver(seeding(3))
	cursor.RewindForRestore(momentMs)
	if got := call(restored, ReadFeed, cursor).Activity; len(got) != 1 || got[0].SeededMs != 3 || got[0].AtMs >= momentMs {
		t.Errorf("got %+v", got)
	}
}

func TestOldEventsAreTrimmedAndTotalsAreNot(t *testing.T) {
	f := start(t)
	seeding := outbox.Batch{Usage: []outbox.Usage{{Member: 1, SeededMs: 5}}}
	f.deliver(seeding)
	cursor := call(f, ReadFeed, FeedCursor{}).Next
	f.deliver(seeding)
	f.NowMs += EventsKeptMs + 2*model.DayMs
	f.deliver(seeding)
	f.tend()
	if page := call(f, ReadFeed, cursor); !page.Gap || len(page.Activity) != 1 || page.Accounts[0].SeededMs != 15 {
		t.Errorf("got %+v", page)
	}
}

func TestAReaderOfAQuietShardHasNoGap(t *testing.T) {
	f := startWith(t, model.DefaultPolicy(windowMs, windowMs))
	seeding := outbox.Batch{Usage: []outbox.Usage{{Member: 1, SeededMs: 5}}}
	f.deliver(seeding)
	behind := call(f, ReadFeed, FeedCursor{}).Next
	f.deliver(seeding)
	cursor, transfers := call(f, ReadFeed, FeedCursor{}).Next, call(f, ReadTransfers, 0).Next
	f.NowMs += EventsKeptMs + 2*model.DayMs
	f.deliver(seeding)
	f.tend()
	if call(f, ReadFeed, cursor).Gap || call(f, ReadTransfers, transfers).Gap || !call(f, ReadFeed, behind).Gap {
		t.Error("a reader that was current has a gap, or one that was behind has none")
	}
}

// Each reader stops after another change. The shard is quiet for any time between two, and may begin at level 2.
func TestAReaderHasAGapOnlyIfItMissedSomething(t *testing.T) {
	type reader struct {
		feed      FeedCursor
		transfers TransferCursor
	}
	const changes = 24
	for seed := range uint64(20) {
		random, policy := rand.New(rand.NewPCG(seed, 3)), model.DefaultPolicy(windowMs, windowMs)
		switchAt := int(seed % 2 * 4)
		if policy.TransferFeed = true; switchAt > 0 {
			policy.Level = model.Level2
		}
		f, readers := startWith(t, policy), []reader{}
		for change := range changes {
			if change == switchAt {
				policy.Revision, policy.Level = policy.Revision+1, model.Level3
				call(f, SetPolicy, policy)
			}
			f.NowMs += random.Int64N([]int64{1, 3, 20, 40}[random.IntN(4)] * model.DayMs)
			f.deliver(outbox.Batch{Usage: []outbox.Usage{{Member: 1, SeededMs: 5}}})
			f.tend()
			for i, r := range readers {
				events, transfers := call(f, ReadFeed, r.feed), call(f, ReadTransfers, r.transfers)
				for _, got := range []struct {
					rows int
					gap  bool
				}{{len(events.Activity), events.Gap}, {len(transfers.Transfers), transfers.Gap}} {
					if missed := got.rows < change-i; missed && !got.gap || !missed && got.gap && i >= switchAt-1 && change >= switchAt {
						t.Fatalf("seed %d: reader %d is sent %d rows of %d, and gap is %v", seed, i, got.rows, change-i, got.gap)
					}
				}
			}
			readers = append(readers, reader{call(f, ReadFeed, FeedCursor{}).Next, call(f, ReadTransfers, 0).Next})
		}
	}
}
