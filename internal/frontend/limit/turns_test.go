package limit

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestABurstOfScrapesWaitsAndHoldsUpNoOtherMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, scrapeWaitMax, burst = 300 * time.Millisecond, 5 * time.Second, 40
		m, start := New(), time.Now()
		var scrapes sync.WaitGroup
		served := make([]bool, burst)
		for i := range served {
			scrapes.Go(func() {
				served[i] = m.InTurn(1, ScrapedAtOnce/2, start.Add(scrapeWaitMax), func() { time.Sleep(each) })
			})
		}
		synctest.Wait()
		prompt := 0
		for member := range model.MemberID(5) { // one may share the queue
			scrapes.Go(func() {
				m.InTurn(2+member, 1, start.Add(scrapeWaitMax), func() {
					m.mu.Lock()
					defer m.mu.Unlock()
					if time.Since(start) == 0 {
						prompt++
					}
				})
			})
		}
		scrapes.Wait()
		passed := len(slices.DeleteFunc(served, func(ok bool) bool { return !ok }))
		if want := 2 * int(1+scrapeWaitMax/each); passed != want || prompt < 4 {
			t.Errorf("%d of the burst were served, want %d; %d others at once", passed, want, prompt)
		}
	})
}
