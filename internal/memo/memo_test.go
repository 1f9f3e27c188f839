package memo_test

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/lanternhold/lanternhold/internal/memo"
)

func TestACrowdCausesOneLoadOfEachValueAndFewAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, release := memo.New[string](100, 2), make(chan struct{})
		var loads atomic.Int32
		var crowd sync.WaitGroup
		for i := range 50 {
			key := strconv.Itoa(i % 5)
			crowd.Go(func() {
				got, err := cache.Get(t.Context(), key, func() (string, int, error) {
					loads.Add(1)
					<-release
					return key, 1, nil
				})
				if got != key || err != nil {
					t.Errorf("got %q and %v for %s", got, err, key)
				}
			})
		}
		synctest.Wait()
		atOnce := loads.Load()
		close(release)
		crowd.Wait()
		if atOnce != 2 || loads.Load() != 5 {
			t.Errorf("%d loads at once, and %d in all", atOnce, loads.Load())
		}
	})
}

func TestItKeepsWhatWasUsedLastAndNoFailure(t *testing.T) {
	cache, loaded := memo.New[int](20, 1), ""
	for _, key := range "abacab!!" {
		_, _ = cache.Get(t.Context(), string(key), func() (int, int, error) {
			loaded += string(key)
			if key == '!' {
				return 0, 0, errors.New("failed")
			}
			return 0, 10, nil
		})
	}
	if loaded != "abcb!!" {
		t.Errorf("loaded %s", loaded)
	}
}
