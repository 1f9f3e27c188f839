// Package overview is the cluster's status as one node sees it, and what follows from that. Package replica fills it in.
package overview

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/health"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Trust says how far a replica may be trusted.
type Trust uint8

// The degrees of trust.
const (
	// Missing is a member whose node is silent, or no longer has it.
	Missing Trust = iota
	// Empty has no state yet, and waits for a snapshot.
	Empty
	// Recovering has restarted, and takes no part until its disk is shown to be current.
	Recovering
	// BelowFloor follows a leader, but may have lost entries and votes with care.
	BelowFloor
	// Current takes full part.
	Current
	// Stopped has met a command that it cannot apply. Only a status shows it.
	Stopped
)

var trustNames = []string{"missing", "empty", "in_doubt", "below_floor", "current", "stopped"}

func (t Trust) String() string { return trustNames[t] }

// MarshalText implements encoding.TextMarshaler.
func (t Trust) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Trust) UnmarshalText(text []byte) error {
	i := slices.Index(trustNames, string(text))
	if i < 0 {
		return fmt.Errorf("standing: %q is not one of %v", text, trustNames)
	}
	*t = Trust(i)
	return nil
}

// Status is the cluster as one node sees it, at most a second ago.
type Status struct {
	Self roster.NodeID `json:"self"`
	// Ready is true if this node can get announces acknowledged, on all torrent shards that any node can.
	Ready      bool `json:"ready"`
	ShardsDown int  `json:"torrent_shards_down" help:"How many torrent shards cannot acknowledge this node's announces."`
	// FullyReplicated is true if every group has a leader and the replicas that
	// the roster plans for it, all current and caught up, no link is down, and every node answers at its address.
	FullyReplicated bool          `json:"fully_replicated"`
	Nodes           []NodeStatus  `json:"nodes"`
	Groups          []GroupStatus `json:"shards"`
	// Replicas is how many voters each group should have. It is zero on a node that has no roster yet.
	Replicas int `json:"replicas"`
	// TooFewZones is true if no plan could keep every zone from a majority.
	TooFewZones  bool `json:"-"`
	WantedShards int  `json:"wanted_torrent_shards" help:"More than torrent_shards while a split is under way."`
}

// NodeStatus is one node.
type NodeStatus struct {
	roster.Node
	Reachable bool `json:"reachable"`
	// Version and Level are those of its build, when it was last heard. Level is zero for a node not heard yet.
	Version string      `json:"version"`
	Level   model.Level `json:"feature_level"`
	// HoldsUpgrade is true if it keeps the cluster from switching to that level.
	HoldsUpgrade bool `json:"holds_upgrade"`
	// Refused is set while a process that claims to be this node is being turned away.
	Refused *Refused `json:"refused,omitempty"`
	// HeardByOthers is true if it is not Reachable from here, but another node hears it.
	HeardByOthers bool `json:"heard_by_others"`
	// InService is true if its /readyz passes, and CatchingUp if that fails as it has only just started.
	InService  bool `json:"in_service"`
	CatchingUp bool `json:"catching_up"`
	// Sickness is set while the other nodes keep leaders away from it.
	Sickness *health.Sickness `json:"sickness,omitempty"`
	// ClockOffsetMs is how far its clock is ahead of this node's or, if that is bad, of the median.
	ClockOffsetMs int64 `json:"clock_offset_ms"`
	// BadClock and SlowDisk are its reasons, if any, for not leading.
	BadClock            bool            `json:"bad_clock"`
	SlowDisk            bool            `json:"slow_disk"`
	DiskStalled         bool            `json:"disk_stalled" help:"Whether a write has been under way for over 4 s."`
	LinksDown           []roster.NodeID `json:"links_down,omitempty" help:"The nodes with which it has no link, although the answering node reaches both."`
	UndialledBy         []roster.NodeID `json:"undialled_by,omitempty" help:"The nodes that have a link with it, and do not reach it at its peer_addr."`
	OwnAddr             string          `json:"own_peer_addr,omitempty" help:"Its address by its own configuration, if it is undialled and that differs."`
	ExpiredCertificates []string        `json:"expired_certificates,omitempty" help:"The ports, announce or api, on which it serves an expired certificate."`
	// DiskFull is true while it stores nothing, and only passes requests on.
	DiskFull bool `json:"disk_full"`
	DiskSpace
	Memory
	// Replicas counts the shards that it votes in or is catching up on and, while it is
	// silent, those of which no replica answers. A draining node can be removed once this is zero.
	Replicas int `json:"replicas"`
	Leads    int `json:"leads"`
	// Planned is true if the roster has it among some group's voters.
	Planned bool `json:"-"`
	// NeedsVouch is true if a group has no leader while this node's replica waits
	// for one that is missing. The operator can end the wait.
	NeedsVouch bool `json:"needs_vouch"`
	// NeedsWriteOff is the node, if any, without which a group stays down although this one and a suspended voter are there.
	NeedsWriteOff roster.NodeID `json:"needs_write_off,omitempty" help:"A missing node for which its shards wait, until that returns or is written off."`
	BehindBackup  bool          `json:"behind_backup,omitempty" help:"Whether a continuous backup has acknowledged writes that its disk and most others lack."`
}

// Refused is a process whose connections are refused.
type Refused struct {
	// Addr is the address that it connects from or was reached at.
	Addr string `json:"addr"`
	// Outdated is true if its build lacks the cluster's feature level, and Foreign if it was founded with other nodes, or from
	// another backup or restore. Without any of these reasons it is a duplicate: another process, or another data directory, has the node's place.
	Outdated bool `json:"outdated"`
	Foreign  bool `json:"foreign"`
	// OtherSettings is true if its configuration has other shard counts or another founding policy.
	OtherSettings bool `json:"other_settings"`
	// Waiting is true if it has no roster, and waits for a second node to confirm that this one was not removed.
	Waiting bool `json:"waiting"`
	// Elsewhere is the peer address of a duplicate with a new data directory, if that is not the node's.
	Elsewhere string `json:"elsewhere,omitempty"`
}

// DiskSpace describes the file system of a node's data directory.
type DiskSpace struct {
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
}

// RunsOut reports whether too little is left to rely on. Writes fail only later, since the log has room set aside.
func (d DiskSpace) RunsOut() bool {
	// Both are chosen. The first holds a few log segments and a snapshot, and a small disk needs one part in the second.
	const freeBytesMin, freeDivisor = 128 << 20, 8
	return d.DiskFreeBytes < min(freeBytesMin, d.DiskTotalBytes/freeDivisor)
}

// Memory is how a node stands against its memory budget.
type Memory struct {
	MemoryNeededBytes uint64          `json:"memory_needed_bytes" help:"What it would hold without any garbage."`
	MemoryBudgetBytes uint64          `json:"memory_budget_bytes" help:"Zero if it has none."`
	Admits            model.Admission `json:"admits" help:"Whose announces its shards take: everyone, or near the budget known_members and then known_peers."`
}

// GroupStatus is one group.
type GroupStatus struct {
	Group fsm.Group `json:"-"`
	Name  string    `json:"name"`
	// Leader is zero if there is none.
	Leader   roster.NodeID  `json:"leader"`
	Term     uint64         `json:"term"`
	Replicas []MemberStatus `json:"replicas"`
	// ComparedAtMs is when its replicas' checksums were last compared, or zero.
	ComparedAtMs int64 `json:"compared_at"`
}

// Unheard reports whether no replica with state answers. Only those tell who the members are,
// so Replicas may then be empty or out of date.
func (g *GroupStatus) Unheard() bool {
	return !slices.ContainsFunc(g.Replicas, func(r MemberStatus) bool { return r.Trust > Empty })
}

// MemberStatus is one member of a group.
type MemberStatus struct {
	Node  roster.NodeID `json:"node"`
	Voter bool          `json:"voter"`
	// Suspended is true for a voter that has lost its vote until it is back.
	Suspended bool   `json:"suspended,omitempty" help:"Whether it has lost its vote until its dead node returns."`
	Trust     Trust  `json:"standing"`
	Applied   uint64 `json:"applied"`
	// Lag is how many entries it had applied fewer than the leader, as last reported.
	// It is zero if that is not known.
	Lag uint64 `json:"lag"`
	// KeepsUp is true if it is Current and has caught up with its leader, so a majority can rest on it.
	KeepsUp bool `json:"-"`
	// Joining and Leaving mark the voters that are only among the new ones or the old, while those change.
	Joining bool `json:"-"`
	Leaving bool `json:"-"`
	// Damaged is true while it votes, but cannot rebuild another replica: it is fetching
	// its history again, or its snapshot is spoilt.
	Damaged bool `json:"damaged"`
	// Differs is true if its last checksum was not that of a majority of the replicas.
	Differs bool `json:"differs"`
	// StopReason says why it is Stopped.
	StopReason string `json:"stop_reason,omitempty"`
}
