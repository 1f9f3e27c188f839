package upkeep

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/panics"
)

// lastingAfter is chosen. No election, restart or split takes as long.
const lastingAfter = time.Minute

// Failure is a step of a worker that has failed at every try for lastingAfter.
type Failure struct {
	Shard   string `json:"shard"`
	Step    string `json:"step"`
	SinceMs int64  `json:"since"`
	Error   string `json:"error"`
}

// Steps is the one way in which a node's workers run a step. It is safe for concurrent use, and the zero value logs nothing.
type Steps struct {
	Logger *slog.Logger

	panics  atomic.Int64
	mu      sync.Mutex
	failing map[stepName]*failures
}

type stepName struct {
	shard fsm.Group
	step  string
}

// failures are one step's, in a row.
type failures struct {
	first, last, logged time.Time
	// gap is the time between the last two.
	gap time.Duration
	err error
}

func (f *failures) lasts() bool { return f.last.Sub(f.first) >= lastingAfter }

// over reports whether the step is no longer tried here, as when another node leads its shard.
func (f *failures) over(now time.Time) bool {
	return f.gap > 0 && now.Sub(f.last) > max(lastingAfter, 2*f.gap)
}

// Run runs a step that will be tried again, and returns its error. A panic becomes that error,
// since the next leader would meet the same one, and it would otherwise end every node in turn.
func (s *Steps) Run(shard fsm.Group, step string, run func() error) error {
	err := panics.Guard(run)
	recovered, panicked := errors.AsType[*panics.Error](err)
	if panicked {
		s.panics.Add(1)
	}
	if !s.note(stepName{shard, step}, err) || s.Logger == nil {
		return err
	}
	logger := s.Logger.With("shard", shard.String(), "step", step, "error", err)
	if panicked {
		logger = logger.With("stack", recovered.Stack)
	}
	logger.Error("a pipeline step failed")
	return err
}

// note reports whether a failure is to be logged: once in lastingAfter, and for mere unavailability only once that lasts.
func (s *Steps) note(name stepName, err error) (logs bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		delete(s.failing, name)
		return false
	}
	now, f := time.Now(), s.failing[name]
	if f == nil || f.over(now) {
		if f = (&failures{first: now, last: now}); s.failing == nil {
			s.failing = map[stepName]*failures{}
		}
		s.failing[name] = f
	}
	f.gap, f.last, f.err = now.Sub(f.last), now, err
	passing := errors.Is(err, fsm.ErrUnavailable) && !errors.Is(err, fsm.ErrFailed) && !f.lasts()
	if logs = !passing && now.Sub(f.logged) >= lastingAfter; logs {
		f.logged = now
	}
	return logs
}

// Panics counts the steps that have ended in one.
func (s *Steps) Panics() int64 { return s.panics.Load() }

// Lasting lists the steps that keep failing, the oldest failure first.
func (s *Steps) Lasting() (all []Failure) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, f := range s.failing {
		if f.lasts() && !f.over(time.Now()) {
			all = append(all, Failure{name.shard.String(), name.step, f.first.UnixMilli(), f.err.Error()})
		}
	}
	slices.SortFunc(all, byAge)
	return all
}

func byAge(a, b Failure) int {
	return cmp.Or(cmp.Compare(a.SinceMs, b.SinceMs), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Step, b.Step))
}
