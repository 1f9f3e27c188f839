package witness

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// taskRequest is what the machine says of itself in each poll.
type taskRequest struct {
	model.Offer
	Status   model.HostStatus `json:"status"`
	WantTime bool             `json:"want_time"`
}

// taskReply is the cluster's answer.
type taskReply struct {
	Tasks      []model.Task                   `json:"assignments"`
	Shapes     map[model.InfoHash]model.Shape `json:"shapes"`
	IntervalMs int64                          `json:"interval_ms"`
	NowMs      int64                          `json:"now_ms"`
	// The tasks of the torrent shards in Unanswered are left out.
	TorrentShards int   `json:"torrent_shards"`
	Unanswered    []int `json:"unanswered_shards"`
	Canaries      bool  `json:"canaries"`
	// BytesPerSec is the cluster's cap, or zero.
	BytesPerSec int64 `json:"bytes_per_sec"`
}

// leavesOut reports whether the reply says nothing of a torrent's tasks.
func (r *taskReply) leavesOut(hash model.InfoHash) bool {
	return r.TorrentShards > 0 && slices.Contains(r.Unanswered, fsm.Layout{TorrentShards: r.TorrentShards}.TorrentGroup(hash).Index())
}

// keepPolling returns an error if the token is refused or the spool fails.
func (m *Host) keepPolling(ctx context.Context, work *errgroup.Group) error {
	// last is the HTTP status of the previous poll, or zero if no node served it.
	last, timed, capped, leased := http.StatusOK, false, false, false
	for {
		request, err := m.describe()
		if err != nil {
			return err
		}
		if request.Status.Capped() && !capped {
			m.log.Warn("the monthly cap is reached; no more tasks until next month", "bytes", request.Status.MonthBytes)
		}
		request.WantTime, capped = !timed, request.Status.Capped()
		reply, err := m.pollAsSuccessor(ctx, &request)
		status := refusal(err)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			status, timed = http.StatusOK, timed || reply.NowMs > 0
			if m.unsureUntilMs < 0 && timed {
				m.unsureUntilMs = reply.NowMs
			}
			if !leased {
				leased, err = true, m.spool.Leased(m.process)
				m.earlier = []string{request.Status.Replaces}
			}
			m.followCanaries(&reply)
			if err := errors.Join(err, m.takeUp(ctx, work, &reply)); err != nil {
				return err
			}
		case status == http.StatusUnauthorized || status == http.StatusForbidden:
			return fmt.Errorf("token: the cluster does not take it as a witness machine's: %w", err)
		case status == http.StatusConflict:
			m.abandonTasks()
			m.canariesWanted.Store(false)
		}
		if status != last {
			m.logChange(status, err)
		}
		last = status
		if !sleep.For(ctx, m.pollAfter(status)) {
			return nil
		}
	}
}

// withdraw tells the cluster that the machine is stopping. Otherwise it would be given
// tasks for as long as it seems live, and each would leave a report missing.
func (m *Host) withdraw() {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	if request, err := m.describe(); err == nil {
		request.Witnesses = nil
		_, _ = m.pollAsSuccessor(ctx, &request) // if this fails, the machine's silence says the same a little later
	}
}

func (m *Host) logChange(status int, err error) {
	switch status {
	case http.StatusOK:
		m.log.Info("fetching assignments again")
	case http.StatusConflict:
		m.log.Error("another process uses this token; standing by until it stops", "problem", err)
	default:
		m.log.Warn("cannot fetch assignments; trying on", "problem", err)
	}
}

// pollAfter slows a process that stands by, since each of its polls goes through the log.
func (m *Host) pollAfter(status int) time.Duration {
	const standByPoll = 2 * time.Second
	if status == http.StatusConflict {
		return max(m.pollEvery(), standByPoll)
	}
	return m.pollEvery()
}

// describe offers no witness while the machine has no address or is at its cap, so that it is given no task.
func (m *Host) describe() (taskRequest, error) {
	request := taskRequest{
		Offer: model.Offer{BytesPerSec: m.config.BudgetBytesPerSec},
		Status: model.HostStatus{
			Process: m.process, Version: m.config.Version, Level: model.LevelMax, Addrs: m.addresses.Load().public(),
		},
	}
	err := m.meter.fill(&request.Status)
	for _, p := range m.listeners {
		if addr := p.endpoint(ipv4); addr.IsValid() && !request.Status.Capped() {
			request.Witnesses = append(request.Witnesses, model.Endpoint{Name: p.name, Addr: addr})
		}
	}
	return request, err
}

// pollAsSuccessor names each earlier process in turn, until the one that holds the lease yields it.
func (m *Host) pollAsSuccessor(ctx context.Context, request *taskRequest) (reply taskReply, err error) {
	if len(m.earlier) == 0 {
		return m.poll(ctx, request)
	}
	for _, request.Status.Replaces = range m.earlier {
		if reply, err = m.poll(ctx, request); refusal(err) != http.StatusConflict {
			break
		}
	}
	return reply, err
}

func (m *Host) poll(ctx context.Context, request *taskRequest) (reply taskReply, err error) {
	api, askedAt := m.api.next(), time.Now()
	if err = api.JSON(ctx, http.MethodPost, "/v1/witness/tasks", request, &reply); err != nil {
		return reply, err
	}
	if reply.NowMs > 0 {
		m.clock.set(reply.NowMs, askedAt)
	}
	m.intervalMs.Store(reply.IntervalMs)
	if reply.TorrentShards > 0 {
		m.torrentShards.Store(int64(reply.TorrentShards))
	}
	return reply, nil
}
