package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// electing is a cluster in which the first of each kind of call to each group meets an election.
type electing struct {
	*busy
	met sync.Map
}

func (e *electing) election(call string, group fsm.Group) error {
	if _, met := e.met.LoadOrStore(fmt.Sprint(call, group), true); met {
		return nil
	}
	return fmt.Errorf("%w: %v has no leader", fsm.ErrUnavailable, group)
}

// Propose applies the command all the same, so that it is applied twice.
func (e *electing) Propose(group fsm.Group, command []byte) ([]byte, error) {
	reply, _ := e.busy.Propose(group, command)
	return reply, e.election(string(command), group)
}

func (e *electing) Query(group fsm.Group, query []byte) ([]byte, error) {
	reply, _ := e.busy.Query(group, query)
	return reply, e.election("query", group)
}

func (e *electing) State(group fsm.Group, w io.Writer) (fsm.Stamp, error) {
	if err := e.election("state", group); err != nil {
		_, _ = w.Write([]byte("the start of a state"))
		return fsm.Stamp{}, err
	}
	return e.busy.State(group, w)
}

func (e *electing) History(group fsm.Group, through uint64, w io.Writer) error {
	if err := e.election("history", group); err != nil {
		return err
	}
	return e.busy.History(group, through, w)
}

func (e *electing) HistoryBetween(group fsm.Group, after, through uint64, w io.Writer) error {
	if err := e.election("later history", group); err != nil {
		return err
	}
	return e.busy.HistoryBetween(group, after, through, w)
}

func (e *electing) StateAndHistory(group fsm.Group, state, history io.Writer) (fsm.Stamp, error) {
	if err := e.election("both", group); err != nil {
		return fsm.Stamp{}, err
	}
	return e.busy.StateAndHistory(group, state, history)
}

func TestABackupRidesThroughAnElectionAtEveryStep(t *testing.T) {
	t.Parallel()
	b := newBusy(t, 1)
	var out bytes.Buffer
	must(t, Take(t.Context(), &electing{busy: b}, &out))
	if got := restoredClaims(t, out.Bytes()); got != b.copied {
		t.Errorf("the ledgers hold\n%v, and the torrent shards had counted\n%v", got, b.copied)
	}
}

func TestABackupIsDatedByTheLogsAndNotByItsNodesClock(t *testing.T) {
	b := newBusy(t, 1)
	beganMs := b.last.AtMs
	file, err := open(t, b.take())
	if must(t, err); file.MomentMs() > b.last.AtMs || file.MomentMs() < beganMs-holdMs {
		t.Errorf("it began at %d, and is dated %d", beganMs, file.MomentMs())
	}
}

// slowly runs a backup in which the logs' time passes with the test's, and one group's copy takes long or is refused for long.
func slowly(t *testing.T, beforeState func(group fsm.Group, since time.Duration) error) (b *busy, sent *timedWriter, err error) {
	synctest.Test(t, func(t *testing.T) {
		b, sent = newBusy(t, 1), &timedWriter{last: time.Now()}
		began := time.Now()
		b.beforeState = func(group fsm.Group) error { return beforeState(group, time.Since(began)) }
		var ticks sync.WaitGroup
		ctx, end := context.WithCancel(t.Context())
		ticks.Go(func() {
			for sleep.For(ctx, time.Second) {
				b.mu.Lock()
				b.last.AtMs += 1000
				b.mu.Unlock()
				for _, shard := range layout.TorrentGroups() {
					_, _ = torrent.Tick.Call(b, shard, &torrent.TickRequest{Served: true})
				}
			}
		})
		err = Take(t.Context(), resting{b}, sent)
		end()
		ticks.Wait()
	})
	b.t = t
	return b, sent, err
}

// resting takes three minutes for each shard's state.
type resting struct{ *busy }

func (r resting) State(group fsm.Group, w io.Writer) (fsm.Stamp, error) {
	if group == layout.MemberGroups()[0] && r.beforeState(group) != nil {
		return fsm.Stamp{}, fsm.ErrUnavailable
	}
	for range 3 * time.Minute / disk.PadEvery {
		time.Sleep(disk.PadEvery)
		_, _ = w.Write(disk.Padding()) // the next write fails too
	}
	return r.busy.State(group, w)
}

type timedWriter struct {
	bytes.Buffer
	last    time.Time
	silence time.Duration // the longest
}

func (w *timedWriter) Write(p []byte) (int, error) {
	w.silence, w.last = max(w.silence, time.Since(w.last)), time.Now()
	return w.Buffer.Write(p)
}

func TestABackupOutlastsSlowCopiesAndAShardWithoutALeader(t *testing.T) {
	for _, leaderless := range []time.Duration{0, 10 * time.Second, 4 * time.Minute} {
		b, sent, err := slowly(t, func(group fsm.Group, since time.Duration) error {
			if group == layout.MemberGroups()[0] && since < leaderless {
				return fsm.ErrUnavailable
			}
			return nil
		})
		if must(t, err); sent.silence > disk.PadEvery {
			t.Errorf("it sent nothing for %v", sent.silence)
		}
		if got := restoredClaims(t, sent.Bytes()); got != b.copied {
			t.Errorf("after %v without a leader, the ledgers hold\n%v of\n%v", leaderless, got, b.copied)
		}
	}
}

// endless sends a state's padding until that fails.
type endless struct{ *busy }

func (endless) State(_ fsm.Group, w io.Writer) (fsm.Stamp, error) {
	for ; ; time.Sleep(disk.PadEvery) {
		if _, err := w.Write(disk.Padding()); err != nil {
			return fsm.Stamp{}, err
		}
	}
}

func TestABackupEndsWithItsReaderAndLetsTheOutboxesGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := newBusy(t, 1), time.Now()
		gone, w := io.Pipe()
		must(t, gone.Close())
		if err := Take(t.Context(), endless{b}, w); !errors.Is(err, io.ErrClosedPipe) || time.Since(began) > 2*disk.PadEvery {
			t.Errorf("after %v it gives %v", time.Since(began), err)
		}
		_, err := torrent.Split.Call(b, layout.TorrentGroups()[0], &fsm.Split{Number: 1})
		must(t, err)
	})
}

// hung is a node whose disk hangs for an hour when history is read.
type hung struct{ *busy }

func (hung) History(fsm.Group, uint64, io.Writer) error {
	time.Sleep(time.Hour)
	return nil
}

func TestABackupThatIsStuckFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		sent := &timedWriter{last: began}
		if err := Take(t.Context(), hung{newBusy(t, 1)}, sent); !errors.Is(err, fsm.ErrUnavailable) || sent.last.Sub(began) > stuckFor {
			t.Errorf("it went on sending for %v, and gives %v", sent.last.Sub(began), err)
		}
	})
}

func TestADownloadSaysWhyItsNodeGaveUp(t *testing.T) {
	b := newBusy(t, 1)
	b.beforeState = func(group fsm.Group) error {
		if group == fsm.Directory {
			return errors.New("the reason")
		}
		return nil
	}
	server := httptest.NewServer(Handler(b, slog.New(slog.DiscardHandler), func() {}))
	defer server.Close()
	api, err := client.New([]string{server.URL}, "token")
	must(t, err)
	defer api.Close()
	api.RetryTimeout = 0
	if err := Download(t.Context(), api, filepath.Join(t.TempDir(), "backup"), nil); err == nil || !strings.Contains(err.Error(), "the reason") {
		t.Errorf("it gives %v", err)
	}
}
