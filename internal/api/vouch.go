package api

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// VouchRequest is the operator's word on one node's disk.
type VouchRequest struct {
	OriginalDeleted bool          `json:"original_deleted,omitempty" help:"For a data directory that has moved: nothing is left at its former place."`
	WriteOff        roster.NodeID `json:"write_off,omitempty" placeholder:"NODE" help:"Also count this missing node's disk as lost, if the status asks for that."`
}

// Vouch acts on the answering node alone. Its tokens are known only from the machine in question, which may
// have been restored to a time before their removal. So the caller must also be on that machine.
var Vouch = operation("cluster.vouch", "POST /v1/cluster/vouch", ScopeAdmin,
	"Vouch that this node's disk was not restored from a copy. Only the token in its token_file may, from its own machine.",
	func(c call, r *VouchRequest) (Done, error) {
		if c.who.token != c.operator || !c.local() {
			return done(fsm.Refuse(fsm.Forbidden, "only the token in this node's token_file may vouch, and only from the node's own machine; "+
				"run \"lanternhold cluster vouch --config FILE\" there"))
		}
		if c.repeated() {
			return done(nil) // the operator spoke of the disk as it was then
		}
		if r.OriginalDeleted {
			c.Cluster.ConfirmMove()
		}
		if r.WriteOff != 0 {
			if err := c.Cluster.WriteOff(r.WriteOff); err != nil {
				return done(err)
			}
		}
		if err := c.Cluster.Vouch(); err != nil {
			return done(err)
		}
		// The audit log needs the quorum that this may or may not have restored.
		if status, err := c.Cluster.Status(); err == nil {
			c.act.Detail = fmt.Sprintf("node %d", status.Self)
		}
		if r.WriteOff != 0 {
			c.act.Detail += fmt.Sprintf(", writing off node %d", r.WriteOff)
		}
		c.Logger.Warn("vouched for this node's disk", "actor", c.who.Name, "in_audit_log", c.note() == nil)
		return done(nil)
	}, offline, checksToken)

// local reports whether the caller is on this machine, and is no proxy that says so.
func (c call) local() bool {
	if c.request == nil {
		return false
	}
	proxied := slices.ContainsFunc([]string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-IP"}, func(name string) bool {
		return c.request.Header.Get(name) != ""
	})
	from, err := netip.ParseAddrPort(c.request.RemoteAddr)
	if proxied || err != nil {
		return false
	}
	own, _ := c.request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return from.Addr().IsLoopback() || own != nil && own.AddrPort().Addr().Unmap() == from.Addr().Unmap() || isOwnAddress(from.Addr())
}

// isOwnAddress allows for a machine with several, which dials any of them from its primary one.
func isOwnAddress(address netip.Addr) bool {
	networks, _ := net.InterfaceAddrs() // Without them only the address that was dialled counts.
	return slices.ContainsFunc(networks, func(network net.Addr) bool {
		own, err := netip.ParsePrefix(network.String())
		return err == nil && own.Addr().Unmap() == address.WithZone("").Unmap()
	})
}
