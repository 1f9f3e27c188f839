package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
)

type peersCommand struct {
	connection
	Find    api.PeerSearch        `cmd:"" help:"Find live peers by address, range or peer id, and refused members by address. Put -- before an id that begins with a dash."`
	Busiest api.TrafficRequest    `cmd:"" help:"The busiest and the most refused addresses and members."`
	Bans    api.None              `cmd:"" help:"The banned ranges and ports."`
	Ban     api.NewNetworkBan     `cmd:"" help:"Refuse the announces from a range of addresses, or those that name some ports."`
	Unban   api.NetworkBanLifting `cmd:"" help:"Lift such a ban."`
}

func (c *peersCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"find": send(api.SearchPeers, &c.Find), "busiest": send(api.GetTraffic, &c.Busiest), "bans": send(api.ListNetworkBans, &c.Bans),
		"ban": send(api.AddNetworkBan, &c.Ban), "unban": send(api.LiftNetworkBan, &c.Unban),
	})
}
