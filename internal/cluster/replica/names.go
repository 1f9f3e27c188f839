package replica

import "github.com/lanternhold/lanternhold/internal/cluster/overview"

// The status's types, which this package fills in.
//
//nolint:revive // Each is documented where it is declared.
type (
	Status       = overview.Status
	NodeStatus   = overview.NodeStatus
	GroupStatus  = overview.GroupStatus
	MemberStatus = overview.MemberStatus
	Refused      = overview.Refused
	DiskSpace    = overview.DiskSpace
	Memory       = overview.Memory
	Trust        = overview.Trust
)

// The degrees of trust.
const (
	Missing    = overview.Missing
	Empty      = overview.Empty
	Recovering = overview.Recovering
	BelowFloor = overview.BelowFloor
	Current    = overview.Current
	Stopped    = overview.Stopped
)
