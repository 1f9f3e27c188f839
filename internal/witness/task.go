package witness

import (
	"context"
	"crypto/sha1"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	// The machine takes no new task while it has tasksMax, or while its spool
	// holds spoolBytesMax. The cluster voids a task that nobody took.
	tasksMax      = 4096
	spoolBytesMax = 1 << 30
	// shortestSession is the least time in which a session could show anything.
	shortestSession = 500 * time.Millisecond
	// longestSession cuts short a task that would hold its place for ever.
	longestSession = 7 * 24 * time.Hour
)

// kinds are those that the machine runs. It leaves any other alone.
var kinds = []model.AuditKind{
	model.AuditWatch, model.AuditClosed, model.AuditServing, model.AuditPossession, model.AuditProbe, model.AuditTrial, model.AuditStorage,
}

// taskKey is what one task occupies. A session's reports name no task, so a witness
// can have only one in each swarm at a time. A trial has a place of its own.
type taskKey struct {
	witness  string
	infoHash model.InfoHash
	trial    uint64
}

func taskKeyOf(a *model.Assignment) taskKey {
	if a.Kind == model.AuditTrial {
		return taskKey{trial: a.ID}
	}
	return taskKey{witness: a.Witness, infoHash: a.InfoHash}
}

// task is one that the machine has taken up.
type task struct {
	model.Task
	listener *listener
	budget   wire.Budget
	// invites is set if the listener is the task's own.
	invites bool
	contact contact
	// lists holds the latest copy, with its list of endpoints, until the session takes it.
	lists chan model.Task
	// unlisted ends once the cluster no longer lists the task, and abandon ends the task itself.
	unlisted        context.Context
	unlist, abandon context.CancelFunc
}

// takeUp starts the tasks that are new, and passes fresh endpoints to the rest.
func (m *Host) takeUp(ctx context.Context, work *errgroup.Group, reply *taskReply) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.followCap(reply.BytesPerSec)
	listed := map[uint64]bool{}
	for _, sent := range reply.Tasks {
		listed[sent.ID] = true
		if e := m.tasks[taskKeyOf(&sent.Assignment)]; e != nil {
			e.update(&sent, m.clock.nowMs())
			continue
		}
		wanted, err := m.wants(&sent.Assignment)
		if err != nil {
			return err
		}
		if wanted {
			m.start(ctx, work, sent, reply.Shapes[sent.InfoHash])
		}
	}
	for _, e := range m.tasks {
		if reply.leavesOut(e.InfoHash) {
			continue
		}
		if e.contact.note(m.pollEvery()); !listed[e.ID] {
			e.unlist()
		}
	}
	// A task that is still listed is not over, whatever a node's clock says.
	longAgoMs := m.clock.nowMs() - 4*m.intervalMs.Load()
	return errors.Join(m.spool.Forget(func(id uint64, endMs int64) bool { return endMs < longAgoMs && !listed[id] }), m.meter.forget())
}

func (e *task) update(sent *model.Task, nowMs int64) {
	// A shorter interval brings a trial's end forward.
	if sent.HasEnded() || sent.Kind == model.AuditTrial && sent.ToMs <= nowMs {
		e.unlist()
	}
	if e.ID == sent.ID {
		select {
		case e.lists <- *sent:
		default: // the next poll brings the list again
		}
	}
}

func (m *Host) listenerNamed(name string) *listener {
	if i := slices.IndexFunc(m.listeners, func(p *listener) bool { return p.name == name }); i >= 0 {
		return m.listeners[i]
	}
	return nil
}

func (m *Host) wants(a *model.Assignment) (bool, error) {
	if !slices.Contains(kinds, a.Kind) || !a.Shown && a.Kind == model.AuditClosed || m.listenerNamed(a.Witness) == nil ||
		a.ToMs < m.clock.nowMs()+shortestSession.Milliseconds() || len(m.tasks) >= tasksMax || m.spool.PendingBytes() >= spoolBytesMax {
		return false, nil
	}
	if begun, err := m.spool.Begun(a.ID); begun || err != nil || m.unsureUntilMs < 0 {
		return false, err
	}
	if a.FromMs < m.unsureUntilMs {
		return false, m.spool.Begin(a.ID, a.ToMs) // for the next process, which will not know of the damage
	}
	return true, nil
}

// start is called with mu held.
func (m *Host) start(ctx context.Context, work *errgroup.Group, sent model.Task, shape model.Shape) {
	e := &task{Task: sent, listener: m.listenerNamed(sent.Witness), budget: m.budget, lists: make(chan model.Task, 1)}
	ctx, e.abandon = context.WithCancel(ctx)
	e.unlisted, e.unlist = context.WithCancel(ctx)
	m.tasks[taskKeyOf(&e.Assignment)] = e
	work.Go(func() error {
		defer m.vacate(e)
		return m.carryOut(ctx, e, shape)
	})
}

func (m *Host) vacate(e *task) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e.abandon()
	delete(m.tasks, taskKeyOf(&e.Assignment))
}

// abandonTasks ends them all, as when the machine stops.
func (m *Host) abandonTasks() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range m.tasks {
		e.abandon()
	}
}

// carryOut returns an error only when the spool fails.
func (m *Host) carryOut(ctx context.Context, e *task, shape model.Shape) error {
	log := m.log.With("task", e.ID, "kind", e.Kind, "info_hash", e.InfoHash)
	torrent, err := m.fetchTorrent(ctx, e.InfoHash, shape, e.Kind)
	if errors.Is(err, client.ErrUnavailable) || errors.Is(err, context.Canceled) || ctx.Err() != nil {
		return nil // a later poll tries again
	}
	if failure := m.spool.Begin(e.ID, e.ToMs); failure != nil {
		return failure
	}
	if err != nil {
		log.Warn("cannot carry out a task", "problem", err)
		return nil
	}
	e.ToMs = min(e.ToMs, m.clock.nowMs()+longestSession.Milliseconds())
	startMs := min(max(e.FromMs, m.clock.nowMs()), e.ToMs)
	if e.ToMs-startMs < shortestSession.Milliseconds() || !sleep.For(ctx, time.Duration(startMs-m.clock.nowMs())*time.Millisecond) {
		return nil
	}
	log.Debug("beginning")
	if e.Kind == model.AuditTrial {
		return newTrial(m, e, torrent).run(ctx)
	}
	takeBytes, err := m.meter.reserve(wire.Quota(torrent, e.TakeBytes), wire.Quota(torrent, 1))
	if err != nil {
		return err
	}
	defer m.invite(e)()
	s := newSession(m, e, torrent, takeBytes)
	// Members learn of the witness from its join, so the door opens first.
	defer e.listener.host(s)()
	if s.storage != nil {
		return s.tryStorage(ctx)
	}
	return s.run(ctx)
}

// fetchTorrent spares a trial the piece hashes, if the cluster has sent the torrent's shape.
func (m *Host) fetchTorrent(ctx context.Context, infoHash model.InfoHash, shape model.Shape, kind model.AuditKind) (*wire.Torrent, error) {
	if kind == model.AuditTrial && shape.Size > 0 && shape.PieceLength > 0 {
		return &wire.Torrent{InfoHash: infoHash, Size: shape.Size, PieceLength: shape.PieceLength}, nil
	}
	return m.torrents.Get(ctx, string(infoHash[:]), func() (*wire.Torrent, int, error) {
		info, err := m.api.next().Do(ctx, http.MethodGet, "/v1/witness/torrents/"+infoHash.String(), "", nil)
		if err != nil {
			return nil, 0, err
		}
		torrent, err := wire.ParseInfo(info)
		if err != nil {
			return nil, 0, err
		}
		if torrent.InfoHash != infoHash {
			return nil, 0, errors.New("the info dictionary does not match its hash")
		}
		return torrent, int(torrent.Pieces()) * sha1.Size, nil
	})
}
