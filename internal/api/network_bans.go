package api

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// NetworkBan refuses a range of addresses, or some ports.
type NetworkBan struct {
	ID     directory.BanID `json:"id"`
	Target string          `json:"target"`
	Reason string          `json:"reason"`
	Actor  string          `json:"actor"`
	AtMs   int64           `json:"at"`
}

// NetworkBanList is all such bans.
type NetworkBanList struct {
	Bans []NetworkBan `json:"bans" help:"Newest first."`
}

// NewNetworkBan is what to ban. The audit log leaves the target out, since it may be a member's address.
type NewNetworkBan struct {
	Target string `json:"target" arg:"" required:"" secret:"" help:"An address, a range such as 192.0.2.0/24, a port, or ports such as 6881-6889."`
	Reason string `json:"reason" required:"" help:"Why, for other staff and the audit log."`
}

// NetworkBanLifting names a ban to lift.
type NetworkBanLifting struct {
	ID     directory.BanID `path:"id" arg:"" help:"The ban's id."`
	Reason string          `query:"reason" help:"Why, for the audit log."`
}

// The operations on bans of addresses and ports.
var (
	ListNetworkBans = operation("bans.list", "GET /v1/bans", ScopePeers, "The banned ranges and ports.",
		func(c call, _ *None) (NetworkBanList, error) { return NetworkBanList{c.networkBans()}, nil }, orScope(ScopeModerate))
	AddNetworkBan = operation("bans.add", "POST /v1/bans", ScopeModerate,
		"Refuse the announces from a range of addresses, or those that name some ports.", call.addNetworkBan)
	LiftNetworkBan = operation("bans.lift", "DELETE /v1/bans/{id}", ScopeModerate, "Lift such a ban.",
		func(c call, r *NetworkBanLifting) (Done, error) {
			if err := c.needRule(model.NetworkBans); err != nil {
				return done(err)
			}
			if err := directory.CheckText("reason", r.Reason, 0, directory.ReasonBytesMax); err != nil {
				return done(err)
			}
			return done(do(c, directory.LiftBan, &r.ID))
		})
)

func (s *Service) networkBans() (bans []NetworkBan) {
	for _, b := range slices.Backward(s.Directory.Bans()) {
		bans = append(bans, NetworkBan{b.ID, b.Target.String(), b.Reason, b.Actor, b.AtMs})
	}
	return bans
}

func (c call) addNetworkBan(r *NewNetworkBan) (NetworkBan, error) {
	target, err := directory.ParseBanTarget(r.Target)
	if err == nil {
		err = c.needRule(model.NetworkBans)
	}
	if err == nil {
		err = do(c, directory.AddBan, &directory.Ban{Target: target, Actor: c.who.Name, Reason: r.Reason})
	}
	for _, ban := range c.networkBans() {
		if ban.Target == target.String() {
			return ban, err
		}
	}
	return NetworkBan{Target: target.String()}, err // it failed, or has been lifted already
}
