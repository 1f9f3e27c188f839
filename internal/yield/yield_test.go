package yield

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCompressPassesEverythingOn(t *testing.T) {
	data := make([]byte, 3*writeBytesMax+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, partBytes := range []int{100, len(data)} {
		write := func(w io.Writer) (err error) {
			for part := range slices.Chunk(data, partBytes) {
				_, partErr := w.Write(part)
				err = errors.Join(err, partErr)
			}
			return err
		}
		var out bytes.Buffer
		turn := Stream(Compressing)
		if err := turn.Compress(turn.Outside(&out), write); err != nil || !bytes.Equal(out.Bytes(), data) {
			t.Fatalf("wrote %d of %d bytes, error %v", out.Len(), len(data), err)
		}
		reader, closed := io.Pipe()
		_ = reader.Close()
		if err := turn.Compress(closed, write); !errors.Is(err, io.ErrClosedPipe) || turn.Begun() {
			t.Fatalf("writing to a closed pipe gave %v", err)
		}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(data []byte) (int, error) { return f(data) }

func TestAJobHasNoPlaceWhileItWaitsForItsSource(t *testing.T) {
	turn := Turn{Work: Compressing}
	defer turn.End()
	source := turn.Between(readerFunc(func(data []byte) (int, error) {
		if turn.Begun() {
			t.Error("it kept its place")
		}
		return len(data), io.EOF
	}))
	for range 2 {
		if n, err := source.Read(make([]byte, 3)); n != 3 || !errors.Is(err, io.EOF) || turn.place == nil {
			t.Errorf("it read %d bytes with error %v, and has the place %v", n, err, turn.place)
		}
	}
}

// endSlice has the next Pause find the slice used up.
func (t *Turn) endSlice() {
	for !t.Spent() { //nolint:revive // it holds the processor, as work would
	}
}

// It also fails if a new Go renames the scheduler's metrics.
func TestAWaitingGoroutineGetsTheProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for work := range workKinds {
		turn := Turn{Work: work}
		turn.Do(func() {
			var ran atomic.Bool
			go ran.Store(true)
			for range 3 { // A real rest can be over before it has begun. Go itself would wait for 25 slices.
				turn.endSlice()
				turn.Pause()
			}
			if !ran.Load() {
				t.Errorf("%s kept the only processor", kinds[work].name)
			}
		})
	}
}

func TestEveryKindOfWorkGoesOnBesideAllTheOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const copies, slicesEach = 3, 5
	var unfinished atomic.Int32
	unfinished.Store(copies * int32(workKinds))
	var jobs sync.WaitGroup
	for i := range copies * workKinds {
		jobs.Go(func() {
			turn := Turn{Work: i % workKinds}
			turn.Do(func() {
				for had := 1; unfinished.Load() > 0; had++ { // Each goes on competing until the last has had its share.
					turn.endSlice()
					if turn.Pause(); had == slicesEach {
						unfinished.Add(-1)
					}
				}
			})
		})
	}
	jobs.Wait()
	if slices.ContainsFunc(theLane.places, func(p *place) bool { return p.holder != nil }) || theLane.waitingJobs() > 0 {
		t.Error("the lane is not empty afterwards")
	}
}

func TestAJobThatBlocksLosesItsPlace(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	blocked, next := Turn{Work: Scoring}, Turn{Work: Bulk}
	blocked.Begin()
	next.Begin()
	if blocked.End(); theLane.places[0].holder != &next {
		t.Error("the job that had lost the place gave it up")
	}
	next.End()
}

func TestPlacesGoByUrgencyAndThenByAge(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var l lane
	now := time.Now()
	first := &Turn{Work: Scoring}
	first.place = l.exchange(first, now, 0) // It never begins its slice, so the place cannot lapse.
	arrivals := []struct {
		work Work
		ago  time.Duration
	}{{Bulk, 0}, {Following, 0}, {Answering, 0}, {Bulk, time.Second}}
	served := make(chan int)
	for i, arrival := range arrivals {
		go func() {
			turn := &Turn{rank: now.Add(kinds[arrival.work].patience - arrival.ago)}
			turn.place = l.exchange(turn, now, 0)
			served <- i
			l.leave(turn, now, 0)
		}()
	}
	for l.waitingJobs() < len(arrivals) {
		runtime.Gosched()
	}
	l.leave(first, now, 0)
	if order := []int{<-served, <-served, <-served, <-served}; !slices.Equal(order, []int{3, 2, 1, 0}) {
		t.Errorf("they were served in the order %v", order)
	}
}

func TestOnlyALateJobMakesUpForItsWait(t *testing.T) {
	CoresWanted(time.Hour)
	defer CoresWanted(0)
	for _, due := range []time.Time{{}, time.Now().Add(time.Hour), time.Now().Add(-5 * kinds[Encoding].growth)} {
		turn := Turn{Work: Encoding, Due: due}
		turn.Do(func() {
			turn.place.worked = Slice
			turn.endSlice()
			turn.Pause()
			if late := !due.IsZero() && time.Since(due) > 0; (turn.slice >= longRest) != late || turn.slice > lateSliceMax {
				t.Errorf("late: %v, and a slice of %v", late, turn.slice)
			}
		})
	}
}

func TestAVeryLateJobWaitsForNoPlace(t *testing.T) {
	turn := Turn{Work: Following}
	turn.Do(func() {
		had := turn.place
		turn.Due = time.Now().Add(-time.Second)
		turn.endSlice()
		if turn.Pause(); turn.place != nil || had.holder != nil || turn.slice != lateSliceMax {
			t.Errorf("it has the place %v, and a slice of %v", turn.place, turn.slice)
		}
	})
}

func TestNothingWaitsInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn, began := Turn{Work: Bulk}, time.Now()
		turn.Begin()
		time.Sleep(time.Second)
		if turn.Pause(); turn.place != nil || time.Since(began) != time.Second {
			t.Error("a bubble used the process's lane")
		}
	})
}

func TestTheLongestSliceIsForgotten(t *testing.T) {
	var m measures
	m.longestWith(origin, time.Second)
	got := []time.Duration{m.longestWith(origin.Add(longestKept), 1), m.longestWith(origin.Add(2*longestKept), 0), m.longestWith(origin.Add(9*longestKept), 0)}
	if !slices.Equal(got, []time.Duration{time.Second, 1, 0}) {
		t.Errorf("the longest were %v", got)
	}
}
