package api

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// NewHost names a witness host to add.
type NewHost struct {
	Name string `json:"name" required:"" arg:"" help:"A label for staff. Each call adds a machine, whatever its name."`
}

// HostToken is a new witness host and its token, which is shown only once.
type HostToken struct {
	ID    model.HostID `json:"id"`
	Name  string       `json:"name"`
	Token string       `json:"token"`
}

// AddHost adds a witness host.
var AddHost = operation("machines.add", "POST /v1/witness-machines", ScopeAdmin,
	"Add a witness machine. Its token opens the witness routes and no others.",
	func(c call, r *NewHost) (HostToken, error) {
		token := c.newToken(directory.HolderWitness)
		hash := directory.HashSecret(token)
		if err := do(c, directory.AddHost, &directory.Credential{Hash: hash, Name: r.Name}); err != nil {
			return HostToken{}, err
		}
		return HostToken{c.Directory.HostFirstGiven(hash), r.Name, token}, nil
	})

// The operations that end a machine's token and keep its evidence.
var (
	RotateHostToken = operation("machines.rotate", "POST /v1/witness-machines/{id}/token", ScopeAdmin,
		"Give a machine a new token, and end the old one at once. Its evidence is kept.",
		func(c call, r *HostRef) (HostToken, error) {
			first, err := c.Directory.FirstToken(r.ID)
			if err != nil {
				return HostToken{}, err
			}
			token := c.newToken(directory.HolderWitness) + model.TokenSpoolSeparator + model.SpoolName(first)
			if err := do(c, directory.RotateToken, &directory.Credential{Hash: directory.HashSecret(token), Host: r.ID}); err != nil {
				return HostToken{}, err
			}
			m, err := c.Directory.Host(r.ID)
			return HostToken{m.ID, m.Name, token}, err
		})
	RetireHost = operation("machines.retire", "POST /v1/witness-machines/{id}/retirement", ScopeAdmin,
		"End a machine's token for good. Its evidence is kept.",
		func(c call, r *HostRef) (Done, error) {
			return done(do(c, directory.RetireHost, &directory.HostNote{Host: r.ID}))
		})
)

// Host is a witness host and how it is doing.
type Host struct {
	ID             model.HostID `json:"id"`
	Name           string       `json:"name"`
	State          string       `json:"state" help:"live, paused, draining, drained, capped, silent, new, retired or revoked."`
	Addrs          []netip.Addr `json:"addresses"`
	Version        string       `json:"version" help:"Empty for a process of feature level 1."`
	LastSeenMs     int64        `json:"last_seen_at"`
	Witnesses      int          `json:"witnesses"`
	BytesPerSec    int64        `json:"bytes_per_sec" help:"Its bandwidth budget: the lower of its own and the cluster's."`
	Reports        int64        `json:"reports"`
	LagMs          int64        `json:"lag_ms" help:"How long after its period the latest report arrived."`
	Received       int64        `json:"received" help:"Its spend: all payload downloaded."`
	MonthBytes     int64        `json:"month_bytes" help:"Payload in this calendar month, by its own count."`
	MonthBytesMax  int64        `json:"month_bytes_max" help:"The lower of its own monthly cap and the cluster's, or zero."`
	Verified       int64        `json:"verified"`
	OpenSessions   int64        `json:"open_stays"`
	SilentSessions int64        `json:"silent_stays" help:"Stays that ended without a final report."`
	Compared       int64        `json:"compared" help:"Its reports on members whom other machines have also met."`
	Contrary       int64        `json:"contrary" help:"Those that said the opposite of the other machines."`
	Flag           string       `json:"flag" help:"Why staff should look at it, or why it was revoked."`
	Control        HostControl  `json:"control" help:"What is set for it on the cluster."`
	Problems       []Problem    `json:"problems" help:"What its operator should mend."`
}

// The State of a machine that can be given assignments, and of one that has stopped asking for them.
const (
	HostLive   = "live"
	HostSilent = "silent"
)

// The State of a machine that is drained, before and after its process may be stopped at no loss.
const (
	HostDraining = "draining"
	HostDrained  = "drained"
)

// HostList is every witness host.
type HostList struct {
	Delay
	Hosts   []Host `json:"machines"`
	Voiding bool   `json:"voiding" help:"Whether a revoked machine's evidence may still be in force somewhere."`
}

// ListHosts lists the witness hosts.
var ListHosts = operation("machines.list", "GET /v1/witness-machines", ScopeReview, "Witness machines: health, lag, spend and flags.",
	func(c call, _ *None) (list HostList, _ error) {
		sums, delay, err := c.ledgerStats(0)
		if err != nil {
			return list, err
		}
		list.Voiding = (sums.Voiding || delay.Delayed) && len(c.Directory.Policy().RevokedHosts) > 0
		list.Hosts, err = c.Hosts()
		if list.Delay = delay; errors.Is(err, fsm.ErrUnavailable) {
			list.Delayed, err = true, nil
		}
		for _, tally := range sums.Tallies {
			if i := int(tally.Host) - 1; i >= 0 && i < len(list.Hosts) {
				list.Hosts[i].Compared, list.Hosts[i].Contrary = tally.Samples, tally.Contrary
			}
		}
		return list, err
	})

// Hosts describes the witness hosts, but for Compared and Contrary. With an
// error, they lack the work of the shards that did not answer.
func (s *Service) Hosts() (hosts []Host, _ error) {
	policy, nowMs := s.Directory.Policy(), s.NowMs()
	known := s.Directory.Hosts()
	fleet := fleetOf(known, &policy, nowMs)
	for _, m := range known {
		status := &m.Host.Status
		hosts = append(hosts, Host{
			ID: m.ID, Name: m.Name, State: stateOf(&m, &policy, nowMs), Addrs: m.Addrs(), Version: status.Version, LastSeenMs: m.LastSeenMs,
			Witnesses: len(m.Witnesses), BytesPerSec: m.BytesPerSecMax(), MonthBytes: status.MonthBytes, MonthBytesMax: m.MonthBytesMax(),
			Flag: m.Flag, Control: controlOf(&m), Problems: problemsOf(&m, &fleet, &policy, nowMs),
		})
	}
	if err := s.addWork(hosts); err != nil {
		return hosts, err
	}
	return hosts, s.markDrained(hosts, known, &policy, nowMs)
}

func (s *Service) addWork(hosts []Host) error {
	shards, err := callEach(s, s.Layout.TorrentGroups(), torrent.WitnessHosts, &codec.Empty{})
	work := slices.Concat(shards...)
	slices.SortFunc(work, func(a, b torrent.HostWork) int { return cmp.Compare(a.LastReportAtMs, b.LastReportAtMs) })
	for _, w := range work {
		if w.Host == 0 || int(w.Host) > len(hosts) {
			continue
		}
		m := &hosts[w.Host-1]
		m.Reports, m.OpenSessions, m.SilentSessions, m.LagMs = m.Reports+w.Reports, m.OpenSessions+w.OpenSessions, m.SilentSessions+w.SilentSessions, w.LagMs
		m.Received, m.Verified = model.Add(m.Received, w.ReceivedBytes), model.Add(m.Verified, w.VerifiedBytes)
	}
	return err
}

func stateOf(m *directory.WitnessHost, policy *model.Policy, nowMs int64) string {
	switch {
	case m.Revoked:
		return "revoked"
	case m.Host.Retired:
		return "retired"
	case m.Live(policy, nowMs):
		return HostLive
	case m.Control.Mode == directory.HostDrain:
		return HostDraining
	case m.LastSeenMs == 0:
		return "new"
	case m.Control.Mode == directory.HostPause && m.SeenLately(policy, nowMs):
		return "paused"
	case m.Capped() && m.SeenLately(policy, nowMs):
		return "capped"
	}
	return HostSilent
}
