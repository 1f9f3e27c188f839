package replica

import (
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/deaths"
	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// nodeInfo follows each node heartbeat, and holds the part of it that a later build can extend.
type nodeInfo struct {
	health.Report

	// Sequence is that of the node heartbeat which it follows.
	Sequence uint64
	// Level is the highest feature level that the node's build has.
	Level   model.Level
	Version string
	// Store tells the node's data directory from its earlier ones.
	Store uint64
	// Stopped says why each stopped replica is so.
	Stopped   map[fsm.Group]string
	Checksums map[fsm.Group]checksum

	CatchingUp, DiskFull bool
	// AppliesLate lists the groups whose Machines are not yet quick enough to take the lead.
	AppliesLate []fsm.Group
	// Unserved lists the torrent shards on which it cannot get announces acknowledged.
	Unserved []fsm.Group
	// TripsMs holds its fastest round trips to the nodes of other zones.
	TripsMs map[roster.NodeID]int
	// UpgradeHold is NoHold once the cluster has Level.
	UpgradeHold UpgradeHold
	Spell       spell
	Memory      Memory

	IncarnationsDigest uint32
	Holdover           holdoverReading
	// DiskStall is how long its oldest write has been under way, or zero if that is less than requestTimeout.
	DiskStall time.Duration
	// Stalled lists the groups that it leads and cannot commit in.
	Stalled []fsm.Group
	// ExpiredCertificates names the ports that serve one.
	ExpiredCertificates []string
	// BehindBackup lists the groups in which a continuous backup has shown it to be one of a majority of old disks.
	BehindBackup []fsm.Group
	// Effort is zero from release 450a7c56, which also skips it.
	Effort effort

	// The rest is empty below feature level 7.
	Silences deaths.Silences
	// Waived has the suspensions that its replicas have waived, and that have not ended.
	Waived    map[fsm.Group]position
	Undialled Undialled
}

// serves reports whether the node can get announces acknowledged on a torrent shard.
func (n *nodeInfo) serves(shard fsm.Group) bool { return !slices.Contains(n.Unserved, shard) }

func (*nodeInfo) tag() tag { return tagNodeInfo }

// Code wraps the fields in a byte string, so that a later build can add more.
func (n *nodeInfo) Code(c *codec.Coder) {
	var body []byte
	if !c.Decoding() {
		fields := codec.Encoder(nil)
		n.codeFields(&fields)
		body = fields.Buffer()
	}
	codec.Borrowed(c, &body)
	if c.Decoding() {
		fields := codec.Decoder(body)
		n.codeFields(&fields)
		if fields.Err() != nil {
			c.Fail("node info: %v", fields.Err())
		}
	}
}

func (n *nodeInfo) codeFields(c *codec.Coder) {
	codec.Uint(c, &n.Sequence)
	codec.Uint(c, &n.Level)
	codec.String(c, &n.Version)
	codec.Uint(c, &n.Store)
	codec.Map(c, &n.Stopped, codec.Uint[fsm.Group], codec.String[string])
	codec.Map(c, &n.Checksums, codec.Uint[fsm.Group], func(c *codec.Coder, sum *checksum) { sum.Code(c) })
	codec.Bool(c, &n.OutOfService)
	codec.Bool(c, &n.CatchingUp)
	codec.Int(c, &n.PromptLinks)
	codec.Map(c, &n.Findings, codec.Uint[roster.NodeID], func(c *codec.Coder, f *health.Finding) { f.Code(c) })
	codec.Bool(c, &n.DiskFull)
	codec.Int(c, &n.CPUWaitPercent)
	codec.Bool(c, &n.Saturated)
	codec.Bool(c, &n.Paused)
	codec.Bool(c, &n.BulkWork)
	codec.SliceOf(c, &n.AppliesLate, codec.Uint[fsm.Group])
	codec.SliceOf(c, &n.Unserved, codec.Uint[fsm.Group])
	codec.Map(c, &n.TripsMs, codec.Uint[roster.NodeID], codec.Int[int])
	codec.Uint(c, &n.UpgradeHold)
	codec.Uint(c, &n.Spell)
	codeMemory(c, &n.Memory)
	codec.Uint(c, &n.IncarnationsDigest)
	n.Holdover.code(c)
	codec.Int(c, &n.DiskStall)
	codec.SliceOf(c, &n.Stalled, codec.Uint[fsm.Group])
	codec.SliceOf(c, &n.ExpiredCertificates, codec.String[string])
	if codec.Tail(c, true) {
		codec.SliceOf(c, &n.BehindBackup, codec.Uint[fsm.Group])
	}
	if codec.Tail(c, true) {
		codec.Int(c, &n.Effort.BusyPercent)
		codec.Int(c, &n.Effort.WriteTime)
	}
	if codec.Tail(c, len(n.Silences)+len(n.Waived)+len(n.Undialled) > 0) {
		codec.Map(c, (*map[roster.NodeID]time.Duration)(&n.Silences), codec.Uint[roster.NodeID], codec.Int[time.Duration])
		codec.Map(c, &n.Waived, codec.Uint[fsm.Group], func(c *codec.Coder, p *position) { p.Code(c) })
		codec.Map(c, (*map[roster.NodeID]bool)(&n.Undialled), codec.Uint[roster.NodeID], codec.Bool)
	}
}

func (h *Host) describeSelf(sequence uint64) nodeInfo {
	info := nodeInfo{
		Sequence: sequence, Level: model.LevelMax, Version: h.config.Version, Store: h.config.Store,
		Stopped: map[fsm.Group]string{}, Checksums: map[fsm.Group]checksum{},
		Report: h.health.Report(), CatchingUp: !h.readiness.caughtUp, DiskFull: h.diskFull,
		Unserved: h.unserved(), TripsMs: h.tripsMs(), Spell: h.spell, Memory: h.memory,
		IncarnationsDigest: h.incarnationsDigest, Holdover: h.holdover.read(h.now),
		DiskStall: h.diskStall(), ExpiredCertificates: h.expiredCertificates, BehindBackup: h.groupsBehindBackup(),
		Effort: h.effort,
	}
	if h.config.Level < model.LevelMax {
		info.UpgradeHold = h.config.UpgradeHold
	}
	if h.config.Level.Follows(model.NodesTellOfAbsences) {
		info.Silences, info.Waived, info.Undialled = h.deaths.Tell(h.plan), h.waivers(), h.undialled
	}
	info.OutOfService = !h.InService()
	for _, g := range h.groups {
		if g.stopped != "" {
			info.Stopped[g.name] = g.stopped
		}
		if h.Leads(g.name) && g.replica.cannotCommit() {
			info.Stalled = append(info.Stalled, g.name)
		}
		if g.replica != nil && h.awake < g.replica.appliesLateUntil {
			info.AppliesLate = append(info.AppliesLate, g.name)
		}
		if g.replica != nil && g.replica.checks.last.Index > 0 {
			info.Checksums[g.name] = g.replica.checks.last
		}
	}
	return info
}

func (p *peer) receiveInfo(in *nodeInfo) {
	if in.Sequence == p.nodeHeartbeat.Sequence {
		p.nodeHeartbeat.info = *in
	}
}

// SetLevel raises the feature level that the Host acts on. By then its Network must
// reach no node whose data directory has a lower one. See Config.Level.
func (h *Host) SetLevel(level model.Level) {
	h.config.Level = max(h.config.Level, level)
	h.publishIncarnations()
	h.publishSurroundings()
}
