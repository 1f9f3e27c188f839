package witness

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/witness/spool"
	"github.com/lanternhold/lanternhold/internal/witness/wire"
)

const (
	// counterLife outlasts a calendar month, and the 14 days for which PeerBanHelper remembers a peer.
	counterLife = 32 * 24 * time.Hour
	// failedAddrsMax bounds the addresses that one run of failures remembers.
	failedAddrsMax = 1000
	// acceptingMax is chosen, so that some of them are still there, and no one member's.
	acceptingMax = 8
)

// meter counts what the machine has taken and whom it has reached, for its monthly
// cap and for its status.
type meter struct {
	spool         *spool.Spool
	clock         *clock
	monthBytesMax int64

	mu   sync.Mutex
	work model.Work
	// reservedBytes is what open sessions may still take.
	reservedBytes int64
	failedTasks   int64
	failedDials   [families]failedAddrs
	failedCalls   failedAddrs
	forgotAt      time.Time
	// connectedAt is when a dial was last accepted, or a member last called.
	connectedAt time.Time
	// accepting holds the latest endpoints that accepted a dial, one for each host, oldest first.
	accepting []netip.AddrPort
}

// failedAddrs holds the addresses that have failed since one last succeeded.
type failedAddrs map[netip.Addr]bool

func (f *failedAddrs) note(addr netip.Addr, succeeded bool) {
	switch {
	case succeeded:
		*f = nil
	case *f == nil:
		*f = failedAddrs{addr: true}
	case len(*f) < failedAddrsMax:
		(*f)[addr] = true
	}
}

func (m *meter) dialled(addr netip.Addr, answered bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failedDials[familyOf(addr)].note(addr, answered)
}

// noteAccepted follows every dial, also one that was cut short.
func (m *meter) noteAccepted(to netip.AddrPort, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil || errors.Is(err, wire.ErrNoHandshake) {
		m.accepting = slices.DeleteFunc(m.accepting, func(e netip.AddrPort) bool { return wire.HostOf(e.Addr()) == wire.HostOf(to.Addr()) })
		m.connectedAt, m.accepting = time.Now(), append(m.accepting[max(0, len(m.accepting)+1-acceptingMax):], to)
	}
}

func (m *meter) lastAccepting() []netip.AddrPort {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.accepting)
}

// cutOffSince reports whether the machine has had no connection with anybody since a time.
func (m *meter) cutOffSince(at time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.connectedAt.Before(at)
}

// awaitedCall notes whether a member that was given a port has called it.
func (m *meter) awaitedCall(addr netip.Addr, called bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failedCalls.note(addr, called); called {
		m.connectedAt = time.Now()
	}
}

// ended counts a task. One that was given nobody to meet says nothing of the machine's reach.
func (m *meter) ended(kind model.AuditKind, hadPeers, reached bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	work := model.KindWork{Kind: kind, Tasks: 1}
	if reached {
		work.Reached, m.failedTasks = 1, 0
	} else if hadPeers {
		m.failedTasks++
	}
	m.work = m.work.Plus(work)
}

func (m *meter) countMonth(bytes int64) (int64, error) {
	nowMs := m.clock.nowMs()
	return m.spool.Count(time.UnixMilli(nowMs).UTC().Format("month 2006-01"), bytes, nowMs)
}

// reserve returns as much of a take as the month has room for, and holds that until release.
// Room for less than leastBytes, such as a piece, is none.
func (m *meter) reserve(takeBytes, leastBytes int64) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	monthBytes, err := m.countMonth(0)
	if m.monthBytesMax > 0 {
		takeBytes = max(0, min(takeBytes, m.monthBytesMax-monthBytes-m.reservedBytes))
	}
	if takeBytes < leastBytes {
		takeBytes = 0
	}
	m.reservedBytes += takeBytes
	return takeBytes, err
}

func (m *meter) release(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reservedBytes -= bytes
}

// took counts payload.
func (m *meter) took(kind model.AuditKind, bytes int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.work = m.work.Plus(model.KindWork{Kind: kind, Bytes: bytes})
	_, err := m.countMonth(bytes)
	return err
}

// tookFrom adds to what the machine has ever taken of a torrent from one endpoint,
// and returns the sum. It is kept only for the torrents that a wire.Progress covers.
func (m *meter) tookFrom(remote netip.AddrPort, torrent *wire.Torrent, bytes int64) (int64, error) {
	if torrent.Size < wire.ProgressBytesMin {
		return 0, nil
	}
	return m.spool.Count(fmt.Sprint(torrent.InfoHash, remote), bytes, m.clock.nowMs())
}

// fill adds the meter's part to a status.
func (m *meter) fill(status *model.HostStatus) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	status.Work, status.MonthBytesMax = m.work, m.monthBytesMax
	status.Failures = model.Failures{
		Tasks: m.failedTasks, DialsV4: int64(len(m.failedDials[ipv4])), DialsV6: int64(len(m.failedDials[ipv6])), Calls: int64(len(m.failedCalls)),
	}
	status.MonthBytes, err = m.countMonth(0)
	return err
}

// forget drops old counters, once a day. Only the polling goroutine calls it.
func (m *meter) forget() error {
	if time.Since(m.forgotAt) < 24*time.Hour {
		return nil
	}
	m.forgotAt = time.Now()
	return m.spool.ForgetCounters(m.clock.nowMs() - counterLife.Milliseconds())
}
