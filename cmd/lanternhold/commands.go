package main

import "github.com/alecthomas/kong"

// commands lists the subcommands, in the order of --help. Each has a Run method.
type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Demo demoCommand `cmd:"" group:"Try it" help:"Watch a cluster convict a ring, on this machine, in about three minutes."`
	Up   upCommand   `cmd:"" group:"Try it" help:"Create or reopen a cluster on this machine, one process per node."`

	Init    initCommand    `cmd:"" group:"Run" help:"Write the credentials and configuration of a cluster on separate machines."`
	AddNode addNodeCommand `cmd:"" group:"Run" help:"Write the credentials and configuration of one more node."`
	Found   foundCommand   `cmd:"" group:"Run" help:"Prepare a node of a new cluster. Run it once on each node that init wrote, and never again."`
	Node    nodeCommand    `cmd:"" group:"Run" help:"Run one node."`
	Upgrade upgradeCommand `cmd:"" group:"Run" help:"Hold an upgrade, so that it can be undone, or finish it."`
	Witness witnessCommand `cmd:"" group:"Run" help:"Run the witnesses of one machine."`

	FrontEndNode frontEndNodeCommand `cmd:"" group:"Run" help:"Run a front-end node, which holds no data and passes announces on."`

	TLSTerminator terminatorCommand `cmd:"" name:"tls-terminator" hidden:"" help:"Serve HTTPS for the node that starts this."`

	apiCommands

	Backtest  backtestCommand  `cmd:"" group:"Check" help:"Count, window and score a trace, and print where each member ends up."`
	AccessLog accessLogCommand `cmd:"" group:"Check" help:"Turn nginx access logs into a trace."`

	Backup  backupCommand  `cmd:"" group:"Back up" help:"Copy a serving cluster to one file, or continuously to a folder or S3."`
	Keygen  keygenCommand  `cmd:"" group:"Back up" help:"Write the private key of a continuous backup, and print its recipient."`
	Salvage salvageCommand `cmd:"" group:"Back up" help:"Make a backup from the data directory of a stopped node, when the others are lost."`
	Mend    mendCommand    `cmd:"" group:"Back up" help:"Give a running node, from a backup, the history that no node has a sound copy of."`
	Verify  verifyCommand  `cmd:"" group:"Back up" help:"Check a backup."`
	Restore restoreCommand `cmd:"" group:"Back up" help:"Prepare a new cluster from a backup."`

	Bench    benchCommand    `cmd:"" group:"Measure" help:"Load a new cluster with announces, time them, and check every total."`
	Swarm    swarmCommand    `cmd:"" group:"Measure" help:"Play simulated peers that move real bytes against a test cluster."`
	Simulate simulateCommand `cmd:"" group:"Measure" help:"Simulate a community, and write its trace and the truth."`
	Evaluate evaluateCommand `cmd:"" group:"Measure" help:"Compare verdicts with the truth, on traces or simulated scenarios."`
}

// apiCommands do on the command line what the API does.
type apiCommands struct {
	Cluster  clusterCommand  `cmd:"" group:"Run" help:"Show the cluster's state, vouch for a disk, or add, drain and remove nodes."`
	FrontEnd frontEndCommand `cmd:"" group:"Run" help:"List, add or revoke front-end nodes."`

	Bridge  bridgeCommand  `cmd:"" group:"Site" help:"Be the tracker of a Gazelle, UNIT3D or NexusPHP site, with no PHP changed."`
	Import  importCommand  `cmd:"" group:"Site" help:"Load members, torrents, opening balances, live peers and folders of torrent files."`
	Member  memberCommand  `cmd:"" group:"Site" help:"Read, change, audit, ban or pardon a member."`
	Torrent torrentCommand `cmd:"" group:"Site" help:"Read, change, watch or delete a torrent."`
	Policy  policyCommand  `cmd:"" group:"Site" help:"Read or change enforcement, the pause switch and the site's settings."`
	Feed    feedCommand    `cmd:"" group:"Site" help:"Print one page of the change feed."`

	Cases          casesCommand       `cmd:"" group:"Staff" help:"List open cases, or show one."`
	Held           heldCommand        `cmd:"" group:"Staff" help:"List members by held bytes or unproven seeding time, and release held bytes in bulk."`
	Peers          peersCommand       `cmd:"" group:"Staff" help:"Find peers by address or peer id, and ban ranges and ports."`
	Ghosts         ghostsCommand      `cmd:"" group:"Staff" help:"List members that hide their downloads, and charge those."`
	WitnessMachine witnessHostCommand `cmd:"" group:"Staff" help:"List, add or revoke witness machines."`
	Access         accessCommand      `cmd:"" group:"Staff" help:"Manage staff accounts and site tokens, and read the audit log."`
	Change         changeCommand      `cmd:"" group:"Staff" help:"Show or undo an import or a change of settings, or reprice a period."`
	Webhook        webhookCommand     `cmd:"" group:"Staff" help:"Have cases, convictions and repairs posted to a URL, Discord or Slack."`

	Report   reportCommand   `cmd:"" group:"Check" help:"Say what a trial has found: announces understood, totals, and what enforcement would hold."`
	Replay   replayCommand   `cmd:"" group:"Check" help:"Recompute finalized windows and verdicts from their recorded inputs."`
	Verdicts verdictsCommand `cmd:"" group:"Check" help:"Print every final verdict as a line of JSON."`
}
