package swarm

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/sleep"
	"github.com/lanternhold/lanternhold/internal/witness"
)

const (
	// MachinesMax is the most machines that can share one plan.
	MachinesMax = 1000
	// lastCallAfter is how long after the run peers keep trying their last announces.
	lastCallAfter = 45 * time.Second
	// stopsPerSec spreads the last announces, which real peers never send together.
	stopsPerSec   = 5000
	progressEvery = 15 * time.Second
)

// Venue says where, when and as which machine a plan is played.
type Venue struct {
	// Token is the API's, from which passkeys are derived.
	Token        string
	AnnounceURLs []string
	// ControlURL, if set, is a bare handler that answers any request as an announce.
	ControlURL string
	// Listen is the first member's endpoint, and the others take the next ports.
	// Port 0 lets the system choose. On Linux's loopback each member gets its own
	// address. An unspecified address means the one that reaches the tracker.
	Listen netip.AddrPort
	// This machine plays the members whose place in the plan is Index modulo Machines.
	Machines, Index int
	// Start is when the plan's clock begins. If zero, that is when Play is called.
	Start time.Time
	// Retry is RetryEager if empty.
	Retry Retry
	Log   *slog.Logger
	// Replaced, if set, lets ReplacePasskey change passkeys during the run. Copies of a Venue share it.
	Replaced *sync.Map
}

func (v *Venue) check() error {
	switch {
	case v.Machines < 1 || v.Machines > MachinesMax:
		return fmt.Errorf("machines: must be from 1 to %d", MachinesMax)
	case v.Index < 0 || v.Index >= v.Machines:
		return fmt.Errorf("index: must be from 0 to %d", v.Machines-1)
	case !v.Listen.IsValid():
		return errors.New("listen: must be IP:PORT")
	case len(v.AnnounceURLs) == 0:
		return errors.New("announce: needs at least one URL")
	}
	for _, raw := range v.AnnounceURLs {
		if err := checkURL("announce", raw); err != nil {
			return err
		}
	}
	if v.ControlURL != "" {
		return checkURL("control", v.ControlURL)
	}
	return nil
}

func checkURL(flag, raw string) error {
	if parsed, err := url.Parse(raw); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return fmt.Errorf("%s: %q is not an http or https URL", flag, raw)
	}
	return nil
}

func (v *Venue) retryRule() retryRule { return retryRules[cmp.Or(v.Retry, RetryEager)] }

// share returns this machine's part of a list.
func share[T any](v *Venue, all []T) (mine []T) {
	for i := v.Index; i < len(all); i += v.Machines {
		mine = append(mine, all[i])
	}
	return mine
}

// stage is one machine's part of a run.
type stage struct {
	Venue
	plan    *Plan
	tracker tracker
	record  *Record
	visits  int // on all machines

	moved, completed, unanswered atomic.Int64
}

// Play runs this machine's members, which Register has made known, until the plan
// or ctx ends.
func Play(ctx context.Context, plan *Plan, venue Venue) (*Record, error) {
	if err := venue.check(); err != nil {
		return nil, err
	}
	s := &stage{Venue: venue, plan: plan, record: newRecord()}
	for _, m := range plan.Members {
		s.visits += len(m.Visits)
	}
	members, err := s.seat()
	defer func() {
		for _, m := range members {
			m.engine.close()
		}
	}()
	if err != nil {
		return nil, err
	}
	if s.Start.IsZero() {
		s.Start = time.Now()
	}
	s.tracker = tracker{
		retry: s.retryRule(), start: s.Start, timeline: &s.record.Timeline,
		announces: &s.record.Announces, control: &s.record.Control, controlURL: strings.TrimSuffix(venue.ControlURL, "/"),
		log: venue.Log, complain: rate.Sometimes{Interval: progressEvery},
	}
	for _, raw := range venue.AnnounceURLs {
		s.tracker.urls = append(s.tracker.urls, strings.TrimSuffix(raw, "/"))
	}
	if err := s.run(ctx, members); err != nil {
		return nil, err
	}
	for _, m := range members {
		s.record.Truth = append(s.record.Truth, m.truth)
	}
	s.record.Machines, s.record.Unanswered, s.record.Completed = 1, s.unanswered.Load(), s.completed.Load()
	return s.record, nil
}

// addresses returns the address of each of this machine's members, by its place among them.
func (v *Venue) addresses() (addressOf func(i int) netip.Addr, err error) {
	addr := v.Listen.Addr().Unmap()
	if addr.IsUnspecified() {
		if addr, err = witness.AddrTowards(v.AnnounceURLs[0]); err != nil {
			return nil, fmt.Errorf("listen: name this machine's address: %w", err)
		}
	}
	if addr.Is4() && addr.IsLoopback() {
		return func(i int) netip.Addr { return Loopback(i*v.Machines + v.Index) }, nil
	}
	return func(int) netip.Addr { return addr }, nil
}

// seat gives each of this machine's members its port.
func (s *stage) seat() (members []*member, err error) {
	addressOf, err := s.addresses()
	if err != nil {
		return nil, err
	}
	for i, planned := range share(&s.Venue, s.plan.Members) {
		host, port := addressOf(i), int(s.Listen.Port())
		if port != 0 {
			port += i
			if port > math.MaxUint16 {
				return members, errors.New("listen: too few ports follow it for this machine's members")
			}
		}
		m, err := newMember(planned, func() model.Passkey { return s.Passkey(planned.ID) }, netip.AddrPortFrom(host, uint16(port)), s.retryRule())
		if err != nil {
			return members, err
		}
		members = append(members, m)
	}
	return members, nil
}

var wideLoopback = sync.OnceValue(func() bool {
	listener, err := net.Listen("tcp", "127.1.0.1:0")
	return err == nil && listener.Close() == nil
})

// Loopback returns the nth of millions of loopback addresses from 127.1.0.1 on, or
// 127.0.0.1 on a system that has only that one.
func Loopback(n int) netip.Addr {
	const first, hostsPerBlock = 127<<24 | 1<<16 | 1, 250 // no address ends in 0 or 255
	if !wideLoopback() {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(first+n/hostsPerBlock<<8+n%hostsPerBlock))))
}

func (s *stage) run(ctx context.Context, members []*member) error {
	ctx, cancel := context.WithDeadline(ctx, s.Start.Add(s.plan.Duration))
	defer cancel()
	lastCall, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	visits, ctx := errgroup.WithContext(ctx)
	for _, m := range members {
		for _, visit := range m.Visits {
			visits.Go(func() error { return s.visit(ctx, lastCall, m, visit) })
		}
	}
	for sleep.For(ctx, progressEvery) {
		s.Log.Info("playing", "elapsed", time.Since(s.Start).Round(time.Second), "uploaded_mb", s.moved.Load()/1e6, "downloads_completed", s.completed.Load())
	}
	defer time.AfterFunc(s.leavingSpread()+lastCallAfter, hangUp).Stop()
	defer s.tracker.controls.Wait()
	return visits.Wait()
}

func (s *stage) leavingSpread() time.Duration {
	return time.Duration(s.visits+1) * time.Second / stopsPerSec
}
