package local

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/local/freeport"
	"github.com/lanternhold/lanternhold/internal/node"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

const (
	nodesDefault = 3
	nodesMax     = 30
	zonesMax     = 26 // one for each letter
	hostDefault  = "127.0.0.1"

	// Only this mark tells a node that was never founded from one that lost its disk.
	unfinishedName = "unfinished"
)

// open returns the configuration of each node, creating the cluster if the folder has none.
func open(options Options) ([]*config.Node, error) {
	kit := config.Kit(options.Dir)
	if _, err := os.Stat(filepath.Join(options.Dir, unfinishedName)); err == nil {
		return nil, fmt.Errorf("an earlier attempt to create a cluster in %s did not finish; choose an empty folder", options.Dir)
	}
	nodes, err := kit.Nodes()
	if err != nil {
		return nil, err
	}
	if len(nodes) > 0 {
		return nodes, checkUnchanged(options, nodes)
	}
	if err := Create(options, node.Found); err != nil {
		return nil, err
	}
	return kit.Nodes()
}

// Create writes a new cluster's configuration, and has found prepare each
// node's data directory. It starts nothing.
func Create(options Options, found func(*config.Node) error) error {
	if err := configure(options); err != nil {
		return err
	}
	unfinished := filepath.Join(options.Dir, unfinishedName)
	if err := os.WriteFile(unfinished, nil, 0o600); err != nil {
		return err
	}
	nodes, err := config.Kit(options.Dir).Nodes()
	for i := 0; i < len(nodes) && err == nil; i++ {
		err = found(nodes[i])
	}
	if err != nil {
		return err
	}
	return os.Remove(unfinished)
}

func checkUnchanged(options Options, nodes []*config.Node) error {
	has := nodes[0].Cluster
	host, _, _ := net.SplitHostPort(nodes[0].Peer.Listen)
	zones, replicas := len((&roster.Plan{Nodes: nodes[0].Peer.Roster()}).Zones()), cmp.Or(nodes[0].Peer.Replicas, roster.VotersMin)
	sameNodes := cmp.Or(options.Nodes, len(nodes)) == len(nodes) && cmp.Or(options.Host, host) == host
	samePlacement := cmp.Or(options.Zones, zones) == zones && cmp.Or(options.Replicas, replicas) == replicas
	switch {
	case !samePlacement:
		return fmt.Errorf("%s holds a cluster that was created with %d zones and %d replicas; reopen it without --zones and --replicas, "+
			"and change them with lanternhold cluster add and lanternhold cluster replicas", options.Dir, zones, replicas)
	case options.Or(has) == has && sameNodes:
		return nil
	}
	return fmt.Errorf("%s holds a cluster with --nodes %d --host %s --window %v --interval %v --torrent-shards %d --member-shards %d; "+
		"reopen it with those settings or with none, or choose another folder",
		options.Dir, len(nodes), host, has.Window, has.Interval, has.TorrentShards, has.MemberShards)
}

// dealZones gives the nodes the zones A, B, and so on in turn.
func dealZones(nodes, zones int) (dealt []string) {
	for i := 0; i < nodes && zones > 0; i++ {
		dealt = append(dealt, string(rune('A'+i%zones)))
	}
	return dealt
}

func configure(options Options) error {
	const portsPerNode = 3
	count, settings := cmp.Or(options.Nodes, nodesDefault), options.Or(config.DefaultCluster)
	if count < 1 || count > nodesMax {
		return fmt.Errorf("nodes must be from 1 to %d", nodesMax)
	}
	if options.Zones < 0 || options.Zones > min(count, zonesMax) {
		return fmt.Errorf("zones must be from 1 to %d, with %d nodes", min(count, zonesMax), count)
	}
	if err := settings.Check(); err != nil {
		return err
	}
	addrs, err := freeport.Addrs(cmp.Or(options.Host, hostDefault), portsPerNode*count)
	if err != nil {
		return err
	}
	announce, api, peers := addrs[:count], addrs[count:2*count], addrs[2*count:]
	peer, err := config.Founders(peers, dealZones(count, options.Zones), options.Replicas)
	if err != nil {
		return err
	}
	kit, err := config.NewKit(options.Dir)
	for i := 0; i < count && err == nil; i++ {
		peer.Listen = peers[i]
		err = kit.Issue(i+1, config.Node{
			DataDir: "../" + strconv.Itoa(i+1), PIDFile: "pid", Cluster: settings,
			Peer:     peer,
			Announce: config.Announce{Port: config.Port{Listen: announce[i]}},
			API:      config.Port{Listen: api[i]},
		})
	}
	return err
}
