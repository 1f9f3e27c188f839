package directory

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// PostsMax limits the witnesses of one machine.
	PostsMax = 1024

	heartbeatMsMax   = 60_000
	heartbeatsMissed = 3
)

// WitnessMachine is a host that runs witnesses under one token.
type WitnessMachine struct {
	ID          model.MachineID `json:"id"`
	Name        string          `json:"name"`
	CreatedAtMs int64           `json:"created_at"`
	LastSeenMs  int64           `json:"last_seen_at"`
	model.Offer
	// Flag says why staff should look at this machine. It changes no verdict.
	Flag    string `json:"flag"`
	Revoked bool   `json:"revoked"`
	Host    Host   `json:"-"`
}

// Code implements codec.Value.
func (m *WitnessMachine) Code(c *codec.Coder) {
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

// HeartbeatMs is how often a machine that keeps asking for errands is logged as seen.
func HeartbeatMs(policy *model.Policy) int64 { return min(policy.IntervalMs/2, heartbeatMsMax) }

// Live reports whether the machine can be given assignments.
func (m *WitnessMachine) Live(policy *model.Policy, nowMs int64) bool {
	return !m.Revoked && !m.Host.Retired && len(m.Witnesses) > 0 && m.SeenLately(policy, nowMs)
}

// SeenLately reports whether the machine's process is taken to be running.
func (m *WitnessMachine) SeenLately(policy *model.Policy, nowMs int64) bool {
	return nowMs-m.LastSeenMs <= LeaseMs(policy)
}

// LeaseMs is how long a silent machine stays live, and its process keeps the lease.
func LeaseMs(policy *model.Policy) int64 { return heartbeatsMissed * HeartbeatMs(policy) }

// Runs reports whether the machine's process knows a kind of task.
func (m *WitnessMachine) Runs(kind model.AuditKind) bool {
	return kind.NeedsLevel() <= max(m.Host.Status.Level, model.Level1)
}

// Addrs returns the addresses at which members see the machine.
func (m *WitnessMachine) Addrs() []netip.Addr {
	if len(m.Host.Status.Addrs) == 0 && len(m.Witnesses) > 0 {
		return []netip.Addr{m.Witnesses[0].Addr.Addr()}
	}
	return m.Host.Status.Addrs
}

// Reaches reports whether the machine has an address of a member's family.
func (m *WitnessMachine) Reaches(member netip.Addr) bool {
	return slices.ContainsFunc(m.Addrs(), func(own netip.Addr) bool { return own.Unmap().Is4() == member.Unmap().Is4() })
}

// Machines lists the local copy's witness machines by id. Their posts are
// shared and never changed.
func (d *Directory) Machines() []WitnessMachine {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Clone(d.machines)
}

// Machine returns a witness machine from the local copy.
func (d *Directory) Machine(id model.MachineID) (WitnessMachine, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	m, err := d.machine(id)
	if err != nil {
		return WitnessMachine{}, err
	}
	return *m, nil
}

func (s *state) machine(id model.MachineID) (*WitnessMachine, error) {
	if id == 0 || int(id) > len(s.machines) {
		return nil, machine.Refuse(machine.NotFound, "unknown witness machine %d", id)
	}
	return &s.machines[id-1], nil
}

// AddMachine adds a witness machine with the given Name and Hash. Machines are
// numbered from 1 in order of arrival, and names need not differ.
var AddMachine = action(11, func(d *Directory, at machine.Stamp, r *Credential) error {
	if _, known := d.credentials[r.Hash]; known {
		return nil
	}
	if err := d.checkNewCredential(r.Name); err != nil {
		return err
	}
	id := model.MachineID(len(d.machines) + 1)
	d.machines = append(d.machines, WitnessMachine{ID: id, Name: r.Name, CreatedAtMs: at.AtMs})
	d.credentials[r.Hash] = Credential{Hash: r.Hash, Holder: HolderWitness, Name: r.Name, Machine: id, CreatedAtMs: at.AtMs}
	return nil
})

// MachineNote names a machine, and says why it is flagged or revoked.
type MachineNote struct {
	Machine model.MachineID
	Reason  string
}

// Code implements codec.Value.
func (n *MachineNote) Code(c *codec.Coder) {
	codec.Uint(c, &n.Machine)
	codec.String(c, &n.Reason)
}

// FlagMachine flags a machine or, with no reason, clears its flag.
var FlagMachine = action(13, func(d *Directory, _ machine.Stamp, r *MachineNote) error {
	m, err := d.machine(r.Machine)
	if err := cmp.Or(err, CheckText("reason", r.Reason, 0, ReasonBytesMax)); err != nil {
		return err
	}
	m.Flag = r.Reason
	return nil
})

// RevokeMachine ends a machine's token for good and, through the policy, has
// every shard void its evidence.
var RevokeMachine = action(12, func(d *Directory, _ machine.Stamp, r *MachineNote) error {
	m, err := d.machine(r.Machine)
	if err := cmp.Or(err, CheckText("reason", r.Reason, 1, ReasonBytesMax)); err != nil || m.Revoked {
		return err
	}
	m.Revoked, m.Flag = true, r.Reason
	d.endTokens(m.ID)
	revoked := append(slices.Clone(d.policy.RevokedMachines), m.ID)
	slices.Sort(revoked)
	d.policy.RevokedMachines = revoked
	d.policy.Revision++
	return nil
})

// Beat is a machine's sign of life.
type Beat struct {
	Machine model.MachineID
	Offer   model.Offer
}

// Code implements codec.Value.
func (b *Beat) Code(c *codec.Coder) {
	codec.Uint(c, &b.Machine)
	b.Offer.Code(c)
}

// Heartbeat records that a machine was seen, and what it offers.
var Heartbeat = machine.Command(16, func(d *Directory, at machine.Stamp, b *Beat) (codec.Empty, error) {
	m, err := d.machine(b.Machine)
	if err := cmp.Or(err, checkOffer(&b.Offer)); err != nil {
		return codec.Empty{}, err
	}
	m.LastSeenMs, m.Offer = at.AtMs, b.Offer
	return codec.Empty{}, nil
})

func checkOffer(offer *model.Offer) error {
	if len(offer.Witnesses) > PostsMax {
		return machine.Refuse(machine.Invalid, "witnesses: a machine may have at most %d", PostsMax)
	}
	if offer.BytesPerSec < 0 {
		return machine.Refuse(machine.Invalid, "bytes_per_sec: must not be negative")
	}
	for _, post := range offer.Witnesses {
		if err := CheckText("name", post.Name, 1, NameBytesMax); err != nil {
			return err
		}
		if !post.Addr.IsValid() || post.Addr.Port() == 0 || post.Addr.Addr().IsUnspecified() {
			return machine.Refuse(machine.Invalid, "addr: witness %q needs an IP address and port that peers can dial", post.Name)
		}
	}
	return nil
}
