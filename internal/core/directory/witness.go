package directory

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// EndpointsMax limits the witnesses of one machine.
	EndpointsMax = 1024

	heartbeatMsMax   = 60_000
	heartbeatsMissed = 3
)

// WitnessHost is a host that runs witnesses under one token.
type WitnessHost struct {
	ID          model.HostID `json:"id"`
	Name        string       `json:"name"`
	CreatedAtMs int64        `json:"created_at"`
	LastSeenMs  int64        `json:"last_seen_at"`
	model.Offer
	// Flag says why staff should look at this machine. It changes no verdict.
	Flag    string `json:"flag"`
	Revoked bool   `json:"revoked"`
	Host    Host   `json:"-"`
	// Control is coded apart, by controlsOf.
	Control HostControl `json:"-"`
}

// Code implements codec.Value.
func (m *WitnessHost) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.String(c, &m.Name)
	codec.Int(c, &m.CreatedAtMs)
	codec.Int(c, &m.LastSeenMs)
	m.Offer.Code(c)
	codec.String(c, &m.Flag)
	codec.Bool(c, &m.Revoked)
	if c.AtLevel(uint8(model.Level2)) {
		m.Host.Code(c)
	}
}

// HeartbeatMs is how often a machine that keeps asking for tasks is logged as seen.
func HeartbeatMs(policy *model.Policy) int64 { return min(policy.IntervalMs/2, heartbeatMsMax) }

// Live reports whether the machine can be given assignments.
func (m *WitnessHost) Live(policy *model.Policy, nowMs int64) bool {
	return m.Running(policy, nowMs) && len(m.Witnesses) > 0 && m.TakesWork()
}

// Running reports whether the machine is in the fleet, and has been seen lately.
func (m *WitnessHost) Running(policy *model.Policy, nowMs int64) bool {
	return !m.Revoked && !m.Host.Retired && m.SeenLately(policy, nowMs)
}

// SeenLately reports whether the machine's process is taken to be running.
func (m *WitnessHost) SeenLately(policy *model.Policy, nowMs int64) bool {
	return nowMs-m.LastSeenMs <= LeaseMs(policy)
}

// LeaseMs is how long a silent machine stays live, and its process keeps the lease.
func LeaseMs(policy *model.Policy) int64 { return heartbeatsMissed * HeartbeatMs(policy) }

// Runs reports whether the machine's process knows a kind of task.
func (m *WitnessHost) Runs(kind model.AuditKind) bool {
	return kind.NeedsLevel() <= max(m.Host.Status.Level, model.Level1)
}

// Addrs returns the addresses at which members see the machine.
func (m *WitnessHost) Addrs() []netip.Addr {
	if len(m.Host.Status.Addrs) == 0 && len(m.Witnesses) > 0 {
		return []netip.Addr{m.Witnesses[0].Addr.Addr()}
	}
	return m.Host.Status.Addrs
}

// Reaches reports whether the machine has an address of a member's family.
func (m *WitnessHost) Reaches(member netip.Addr) bool {
	return slices.ContainsFunc(m.Addrs(), func(own netip.Addr) bool { return own.Unmap().Is4() == member.Unmap().Is4() })
}

// Hosts lists the local copy's witness hosts by id. Their posts are
// shared and never changed.
func (d *Directory) Hosts() []WitnessHost {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Clone(d.hosts)
}

// Host returns a witness host from the local copy.
func (d *Directory) Host(id model.HostID) (WitnessHost, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	m, err := d.host(id)
	if err != nil {
		return WitnessHost{}, err
	}
	return *m, nil
}

func (s *state) host(id model.HostID) (*WitnessHost, error) {
	if id == 0 || int(id) > len(s.hosts) {
		return nil, fsm.Refuse(fsm.NotFound, "unknown witness machine %d", id)
	}
	return &s.hosts[id-1], nil
}

// AddHost adds a witness host with the given Name and Hash. Machines are
// numbered from 1 in order of arrival, and names need not differ.
var AddHost = action(11, func(d *Directory, at fsm.Stamp, r *Credential) error {
	if _, known := d.credentials[r.Hash]; known {
		return nil
	}
	if err := d.checkNewCredential(r.Name); err != nil {
		return err
	}
	id := model.HostID(len(d.hosts) + 1)
	d.hosts = append(d.hosts, WitnessHost{ID: id, Name: r.Name, CreatedAtMs: at.AtMs})
	if d.policy.Follows(model.ServedTime) {
		d.hosts[id-1].Host.FirstToken = r.Hash
	}
	d.credentials[r.Hash] = Credential{Hash: r.Hash, Holder: HolderWitness, Name: r.Name, Host: id, CreatedAtMs: at.AtMs}
	return nil
})

// HostNote names a machine, and says why it is flagged or revoked.
type HostNote struct {
	Host   model.HostID
	Reason string
}

// Code implements codec.Value.
func (n *HostNote) Code(c *codec.Coder) {
	codec.Uint(c, &n.Host)
	codec.String(c, &n.Reason)
}

// FlagHost flags a machine or, with no reason, clears its flag.
var FlagHost = action(13, func(d *Directory, _ fsm.Stamp, r *HostNote) error {
	m, err := d.host(r.Host)
	if err := cmp.Or(err, CheckText("reason", r.Reason, 0, ReasonBytesMax)); err != nil {
		return err
	}
	m.Flag = r.Reason
	return nil
})

// RevokeHost ends a machine's token for good and, through the policy, has
// every shard void its evidence.
var RevokeHost = action(12, func(d *Directory, _ fsm.Stamp, r *HostNote) error {
	m, err := d.host(r.Host)
	if err := cmp.Or(err, CheckText("reason", r.Reason, 1, ReasonBytesMax)); err != nil || m.Revoked {
		return err
	}
	m.Revoked, m.Flag = true, r.Reason
	d.endTokens(m.ID)
	revoked := append(slices.Clone(d.policy.RevokedHosts), m.ID)
	slices.Sort(revoked)
	d.policy.RevokedHosts = revoked
	d.policy.Revision++
	return nil
})

// Beat is a machine's sign of life.
type Beat struct {
	Host  model.HostID
	Offer model.Offer
}

// Code implements codec.Value.
func (b *Beat) Code(c *codec.Coder) {
	codec.Uint(c, &b.Host)
	b.Offer.Code(c)
}

// Heartbeat records that a machine was seen, and what it offers.
var Heartbeat = fsm.Command(16, func(d *Directory, at fsm.Stamp, b *Beat) (codec.Empty, error) {
	m, err := d.host(b.Host)
	if err := cmp.Or(err, checkOffer(&b.Offer)); err != nil {
		return codec.Empty{}, err
	}
	m.LastSeenMs, m.Offer = at.AtMs, b.Offer
	return codec.Empty{}, nil
})

func checkOffer(offer *model.Offer) error {
	if len(offer.Witnesses) > EndpointsMax {
		return fsm.Refuse(fsm.Invalid, "witnesses: a machine may have at most %d", EndpointsMax)
	}
	if offer.BytesPerSec < 0 {
		return fsm.Refuse(fsm.Invalid, "bytes_per_sec: must not be negative")
	}
	for _, endpoint := range offer.Witnesses {
		if err := CheckText("name", endpoint.Name, 1, NameBytesMax); err != nil {
			return err
		}
		if !endpoint.Addr.IsValid() || endpoint.Addr.Port() == 0 || endpoint.Addr.Addr().IsUnspecified() {
			return fsm.Refuse(fsm.Invalid, "addr: witness %q needs an IP address and port that peers can dial", endpoint.Name)
		}
	}
	return nil
}
