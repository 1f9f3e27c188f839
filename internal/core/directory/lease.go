package directory

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// WorkDaysMax is how many days of a host's work are kept: two calendar months.
	WorkDaysMax = 62
	// kindsMax bounds the kinds of task in one status and in one day.
	kindsMax = 16
)

// Host is what feature level 2 adds to a WitnessHost. Its slices are shared with
// readers, so they are replaced and never changed.
//
// One process at a time holds a host's lease, and only it is given tasks. Two would
// both run each task, and the member would serve twice what the cluster counted.
type Host struct {
	// Status is the latest of the process that holds the lease, since LeasedAtMs.
	// SpoolSinceMs is when the first process with the same spool got it.
	Status                   model.HostStatus
	LeasedAtMs, SpoolSinceMs int64
	// RivalAtMs is when another process last asked for the lease, from RivalAddr.
	RivalAtMs int64
	RivalAddr netip.Addr
	Retired   bool
	// FirstToken is the hash of the host's first token, once that has been rotated.
	FirstToken SecretHash
	Days       []WorkDay // oldest first
	Total      model.Work
}

// Code implements codec.Value.
func (h *Host) Code(c *codec.Coder) {
	h.Status.Code(c)
	codec.Int(c, &h.LeasedAtMs)
	codec.Int(c, &h.SpoolSinceMs)
	codec.Int(c, &h.RivalAtMs)
	codec.Addr(c, &h.RivalAddr)
	codec.Bool(c, &h.Retired)
	h.FirstToken.Code(c)
	codec.Slice(c, &h.Days)
	h.Total.Code(c)
}

// MayHaveBegun reports whether an earlier holder of the lease may have begun a task,
// unknown to the present one. A spool notes the tasks begun, but a trial must not
// run twice even if the spool was copied.
func (h *Host) MayHaveBegun(task *model.Assignment) bool {
	return task.FromMs < h.SpoolSinceMs || task.Kind == model.AuditTrial && task.FromMs < h.LeasedAtMs
}

// WorkDay is a host's work in one UTC day.
type WorkDay struct {
	StartMs int64
	Work    model.Work
}

// Code implements codec.Value.
func (d *WorkDay) Code(c *codec.Coder) {
	codec.Int(c, &d.StartMs)
	d.Work.Code(c)
}

func (h *Host) addWork(work model.Work, atMs int64) {
	total := h.Total.Plus(work...)
	if len(work) == 0 || len(total) > kindsMax {
		return
	}
	startMs := atMs - atMs%model.DayMs
	days := slices.DeleteFunc(slices.Clone(h.Days), func(day WorkDay) bool { return day.StartMs <= startMs-WorkDaysMax*model.DayMs })
	if len(days) == 0 || days[len(days)-1].StartMs < startMs {
		days = append(days, WorkDay{StartMs: startMs})
	}
	today := &days[len(days)-1]
	today.Work = today.Work.Plus(work...)
	h.Days, h.Total = days, total
}

// LeaseRequest is a Beat from a named process.
type LeaseRequest struct {
	Beat
	Status model.HostStatus
}

// Code implements codec.Value.
func (r *LeaseRequest) Code(c *codec.Coder) {
	r.Beat.Code(c)
	r.Status.Code(c)
}

// RenewLease is Heartbeat at feature level 2. It grants the lease if it can, and
// otherwise notes the rival. The caller reads the outcome from the Host.
var RenewLease = fsm.Command(100, func(d *Directory, at fsm.Stamp, r *LeaseRequest) (codec.Empty, error) {
	return codec.Empty{}, d.renewLease(at, r, at.AtMs)
}).Since(model.Level2)

// ServedLeaseRequest is a LeaseRequest whose sender has counted the holder's silence in served time.
type ServedLeaseRequest struct {
	LeaseRequest
	// LapsedAtMs is the holder's LastSeenMs if its lease has run out since, and otherwise zero.
	LapsedAtMs int64
}

// Code implements codec.Value.
func (r *ServedLeaseRequest) Code(c *codec.Coder) {
	r.LeaseRequest.Code(c)
	codec.Int(c, &r.LapsedAtMs)
}

// RenewServedLease is RenewLease at feature level 3, where no outage runs a lease out.
var RenewServedLease = fsm.Command(200, func(d *Directory, at fsm.Stamp, r *ServedLeaseRequest) (codec.Empty, error) {
	return codec.Empty{}, d.renewLease(at, &r.LeaseRequest, r.LapsedAtMs)
}).Since(model.Level3)

// renewLease lets a rival have the lease only if the holder has not been seen after lapsedAtMs.
func (d *Directory) renewLease(at fsm.Stamp, r *LeaseRequest, lapsedAtMs int64) error {
	m, err := d.host(r.Host)
	if err := cmp.Or(err, checkOffer(&r.Offer), checkStatus(&r.Status)); err != nil {
		return err
	}
	h := &m.Host
	if h.Status.Process != r.Status.Process {
		// A process of the first level cannot name its successor, which is its upgrade.
		upgrades := h.Status.Level < r.Status.Level && (!h.Status.Level.Follows(model.ClosedAudits) || !d.policy.Follows(model.ServedTime))
		yields := h.Status.Process == r.Status.Replaces || upgrades
		if !yields && (m.SeenLately(&d.policy, at.AtMs) || m.LastSeenMs > lapsedAtMs) {
			h.RivalAtMs, h.RivalAddr = at.AtMs, netip.Addr{}
			if len(r.Status.Addrs) > 0 {
				h.RivalAddr = r.Status.Addrs[0]
			}
			return nil
		}
		if h.Status.Process != "" { // otherwise it already had the host when the level rose
			h.LeasedAtMs = at.AtMs
		}
		if !yields {
			h.SpoolSinceMs = h.LeasedAtMs
		}
		h.Status = model.HostStatus{}
	}
	// A late copy of an older request must not set the counters back.
	added := r.Status.Work.Since(h.Status.Work)
	h.addWork(added, at.AtMs)
	r.Status.Work = h.Status.Work.Plus(added...)
	r.Status.Work = r.Status.Work[:min(len(r.Status.Work), kindsMax)]
	m.LastSeenMs, m.Offer, h.Status = at.AtMs, r.Offer, r.Status
	return nil
}

func checkStatus(s *model.HostStatus) error {
	const families = 2
	if len(s.Addrs) > families || len(s.Work) > kindsMax {
		return fsm.Refuse(fsm.Invalid, "status: may have at most %d addresses and %d kinds of work", families, kindsMax)
	}
	err := cmp.Or(CheckText("process", s.Process, 1, NameBytesMax), CheckText("replaces", s.Replaces, 0, NameBytesMax), CheckText("version", s.Version, 0, NameBytesMax))
	for _, k := range s.Work {
		if k.Tasks|k.Reached|k.Bytes < 0 {
			return fsm.Refuse(fsm.Invalid, "work: counts must not be negative")
		}
		err = cmp.Or(err, CheckText("kind", string(k.Kind), 1, NameBytesMax))
	}
	return err
}

// RotateToken gives the host that the credential names a new token, and ends the old
// one. Its id, its evidence and its lease stay.
var RotateToken = action(101, func(d *Directory, at fsm.Stamp, r *Credential) error {
	m, err := d.host(r.Host)
	if err != nil {
		return err
	}
	if m.Revoked || m.Host.Retired {
		return fsm.Refuse(fsm.Conflict, "witness machine %d is retired or revoked; add a new one", m.ID)
	}
	m.Host.FirstToken = d.firstToken(m)
	d.endTokens(m.ID)
	d.credentials[r.Hash] = Credential{Hash: r.Hash, Holder: HolderWitness, Name: m.Name, Host: m.ID, CreatedAtMs: at.AtMs}
	return nil
}).since(model.Level2)

// RetireHost ends a host's token for good, and keeps its evidence. It can still be revoked.
var RetireHost = action(102, func(d *Directory, _ fsm.Stamp, r *HostNote) error {
	m, err := d.host(r.Host)
	if err != nil {
		return err
	}
	m.Host.Retired = true
	d.endTokens(m.ID)
	return nil
}).since(model.Level2)

func (s *state) endTokens(id model.HostID) {
	maps.DeleteFunc(s.credentials, func(_ SecretHash, c Credential) bool { return c.Host == id })
}

// FirstToken returns the hash of the token that a host was added with, from the local copy.
func (d *Directory) FirstToken(id model.HostID) (SecretHash, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	m, err := d.host(id)
	if err != nil {
		return SecretHash{}, err
	}
	return d.firstToken(m), nil
}

func (s *state) firstToken(m *WitnessHost) SecretHash {
	if m.Host.FirstToken == (SecretHash{}) {
		for hash, credential := range s.credentials {
			if credential.Host == m.ID { // a host has one at most
				return hash
			}
		}
	}
	return m.Host.FirstToken
}
