package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/directory"
)

// The subcommands here and in staff.go are the API's own request types, so flags,
// JSON fields and their help cannot drift apart.

type memberCommand struct {
	connection
	Show            api.MemberRef            `cmd:"" help:"Standing and totals."`
	List            api.Listing              `cmd:"" help:"One page of all members."`
	Set             api.MemberChange         `cmd:"" help:"Change a member or, given a passkey, add one."`
	Erase           erasure                  `cmd:"" help:"Erase the passkey, addresses and peer ids for good."`
	Correct         api.CorrectionRequest    `cmd:"" help:"Add to the upload or download on the site, or take from it, as in --upload=-1000."`
	Verdicts        api.MemberListing        `cmd:"" help:"One page of final verdicts."`
	Entries         api.EntryListing         `cmd:"" help:"One page of credit history."`
	Snatches        api.MemberListing        `cmd:"" help:"One page of completed downloads."`
	Storage         api.MemberRef            `cmd:"" help:"List the storage audits behind the verified seeding time, and why each passed or failed."`
	Seeding         api.SeedingListing       `cmd:"" help:"One page of seeding times, by torrent."`
	Torrents        api.TorrentTotalsListing `cmd:"" help:"One page of totals, by torrent."`
	Peers           api.MemberPeerListing    `cmd:"" help:"Live peers: all, or a page."`
	GrantFreeleech  api.FreeleechGrant       `cmd:"" help:"Make one torrent free for this member."`
	RemoveFreeleech api.FreeleechRef         `cmd:"" help:"End such a token."`
	Evidence        api.MemberRef            `cmd:"" help:"What the standing rests on: the deciding claims and audits."`
	Holds           api.HoldListing          `cmd:"" help:"By torrent, what is pending, in doubt, released and forfeited, and why."`
	Held            api.HoldListing          `cmd:"" help:"The held upload as the member may see it, with a code and a reason for each torrent."`
	HeldLink        api.LinkRequest          `cmd:"" help:"A signed link to a page with that, for the member."`
	Find            api.SearchRequest        `cmd:"" help:"Find members and torrents by name or id."`
	Export          api.MemberListing        `cmd:"" help:"The record as the member may see it, without witnesses."`
	Replay          api.MemberRef            `cmd:"" help:"Recompute the member's verdicts on a node."`
	Audit           api.AuditOrder           `cmd:"" help:"Have the member audited ahead of everyone else."`
	Dismiss         api.Decision             `cmd:"" help:"Close a member's case until new evidence arrives."`
	Ban             api.BanDecision          `cmd:"" help:"Ban a convicted member or, with --on-judgment or --without-case, another."`
	Pardon          api.Decision             `cmd:"" help:"Reset standing and evidence, lift any ban and make up for withheld credit."`

	Announces api.MemberRef `cmd:"" help:"The latest announces, with what each counted and why."`
	Trace     api.MemberRef `cmd:"" help:"Keep this member's latest 1,000 announces."`
	Untrace   api.MemberRef `cmd:"" help:"End that trace."`

	ConfirmAddress    api.AddressRef `cmd:"" help:"Give the site's word that an address is this member's own."`
	ConfirmAddresses  addressFile    `cmd:"" help:"Give that word for all the addresses in a file."`
	WithdrawAddress   api.AddressRef `cmd:"" help:"Take that word back."`
	WithdrawAddresses api.MemberRef  `cmd:"" help:"Take it back for all of this member's addresses."`
}

func (c *memberCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"show": send(api.GetMember, &c.Show), "list": send(api.ListMembers, &c.List),
		"set": send(api.ChangeMember, &c.Set), "erase": c.Erase.send, "correct": send(api.Correct, &c.Correct),
		"verdicts": send(api.Verdicts, &c.Verdicts), "entries": send(api.Entries, &c.Entries),
		"snatches": send(api.Snatches, &c.Snatches), "seeding": send(api.MemberSeeding, &c.Seeding), "peers": send(api.MemberPeers, &c.Peers),
		"grant-freeleech": send(api.GrantFreeleech, &c.GrantFreeleech), "remove-freeleech": send(api.RemoveFreeleech, &c.RemoveFreeleech),
		"confirm-address": send(api.ConfirmAddress, &c.ConfirmAddress), "withdraw-address": send(api.WithdrawAddress, &c.WithdrawAddress),
		"confirm-addresses": c.ConfirmAddresses.confirm, "withdraw-addresses": send(api.WithdrawAddresses, &c.WithdrawAddresses),
		"announces": send(api.MemberAnnounces, &c.Announces), "trace": send(api.TraceMember, &api.TraceChange{MemberRef: c.Trace, Traced: true}),
		"untrace":  send(api.TraceMember, &api.TraceChange{MemberRef: c.Untrace}),
		"evidence": send(api.GetEvidence, &c.Evidence), "export": send(api.ExportMember, &c.Export),
		"storage": send(api.GetStorageAudits, &c.Storage), "holds": send(api.Holds, &c.Holds), "find": send(api.Search, &c.Find), "torrents": send(api.MemberTorrents, &c.Torrents),
		"held": send(api.HeldStatement, &c.Held), "held-link": send(api.HeldLink, &c.HeldLink),
		"replay": send(api.ReplayMember, &c.Replay), "audit": send(api.OrderAudit, &c.Audit),
		"dismiss": send(api.Dismiss, &c.Dismiss), "ban": send(api.Ban, &c.Ban), "pardon": send(api.Pardon, &c.Pardon),
	})
}

type torrentCommand struct {
	connection
	Show      api.TorrentRef      `cmd:"" help:"Size, multipliers, seeders, leechers and snatches."`
	List      api.Listing         `cmd:"" help:"One page of all torrents. To add some, see lanternhold import."`
	Set       api.TorrentChange   `cmd:"" help:"Change multipliers or the site's id."`
	Delete    api.TorrentDeletion `cmd:"" help:"Unregister the torrent."`
	Peers     api.TorrentRef      `cmd:"" help:"Live peers."`
	Snatchers api.SnatcherListing `cmd:"" help:"One page of the members that completed it."`
	Swarm     api.SwarmRequest    `cmd:"" help:"Upload against download, window by window."`
	Watch     api.WatchOrder      `cmd:"" help:"Keep witnesses in the torrent, as before a release."`
}

func (c *torrentCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"show": send(api.GetTorrent, &c.Show), "list": send(api.ListTorrents, &c.List), "set": send(api.ChangeTorrent, &c.Set),
		"delete": send(api.DeleteTorrent, &c.Delete), "peers": send(api.TorrentPeers, &c.Peers), "snatchers": send(api.Snatchers, &c.Snatchers),
		"swarm": send(api.GetSwarm, &c.Swarm), "watch": send(api.OrderWatch, &c.Watch),
	})
}

type policyCommand struct {
	connection
	Show   api.None           `cmd:"" help:"The policy and the site's settings."`
	Set    api.PolicyChange   `cmd:"" help:"Change enforcement, bans, the spike limit, retention, the allowance or the witness budget."`
	Site   api.SettingsChange `cmd:"" help:"Change moving-in mode, sitewide multipliers, the client lists, the peer limit, the interval or the feed."`
	Pause  api.None           `cmd:"" help:"Pause convictions."`
	Resume api.None           `cmd:"" help:"Resume convictions."`

	Wording api.None                `cmd:"" help:"The site's own texts for members' clients."`
	Word    directory.WordingChange `cmd:"" help:"Word the refusal of a ban, or have clients warned of a stopped credit."`
}

func (c *policyCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{
		"show": send(api.GetRules, &c.Show), "set": send(api.ChangePolicy, &c.Set), "site": send(api.ChangeSettings, &c.Site),
		"pause": send(api.PauseConvictions, &api.Pause{Paused: true}), "resume": send(api.PauseConvictions, &api.Pause{}),
		"wording": send(api.GetWording, &c.Wording), "word": send(api.ChangeWording, &c.Word),
	})
}

type feedCommand struct {
	connection
	api.FeedRequest
}

func (c *feedCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.run(ctx, parsed, actions{"feed": send(api.Feed, &c.FeedRequest)})
}
