package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// hostFlags says where a node keeps its data and listens.
type hostFlags struct {
	DataDir      string `default:"/var/lib/lanternhold/data" help:"Data directory on each machine."`
	AnnouncePort uint16 `default:"7001" help:"Port for members' clients."`
	APIPort      uint16 `default:"7002" name:"api-port" help:"Port for the API and the console."`
	PeerPort     uint16 `default:"7003" help:"Port between nodes."`
}

func address(host string, port uint16) string { return net.JoinHostPort(host, strconv.Itoa(int(port))) }

func (f hostFlags) node(cluster config.Cluster, peer config.Peer) config.Node {
	peer.Listen = address("", f.PeerPort)
	return config.Node{
		DataDir: f.DataDir, Cluster: cluster,
		Peer:     peer,
		Announce: config.Announce{Port: config.Port{Listen: address("", f.AnnouncePort)}},
		API:      config.Port{Listen: address("", f.APIPort)},
	}
}

func issue(kit config.Kit, number int, host string, node config.Node) error {
	err := kit.Issue(number, node)
	if err == nil {
		fmt.Printf("node %d: copy %s to %s\n", number, filepath.Dir(kit.File(number)), host)
	}
	return err
}

type initCommand struct {
	Dir      string          `required:"" type:"path" help:"New folder for the cluster's credentials. Keep it safe."`
	Hosts    []string        `arg:"" help:"Each machine's name or address, as the other nodes reach it."`
	Zones    []string        `placeholder:"A,A,B" help:"Each machine's zone, in the same order. Machines that can fail together, such as one provider's, share a zone."`
	Replicas roster.Replicas `default:"3" help:"Replicas of each shard: 3, or 5 to outlive any two nodes."`
	hostFlags
	portFlags
	config.Cluster `embed:""`
}

func (c *initCommand) Run(context.Context) error {
	cluster := c.Or(config.DefaultCluster)
	if err := cmp.Or(cluster.Check(), c.Replicas.Check()); err != nil {
		return err
	}
	if len(c.Hosts) != 1 && len(c.Hosts) < roster.VotersMin || len(c.Hosts) > roster.NodesMax {
		return fmt.Errorf("hosts: a cluster has one node, or %d to %d nodes, since two would fail more often than one", roster.VotersMin, roster.NodesMax)
	}
	var addresses []string
	for _, host := range c.Hosts {
		addresses = append(addresses, address(host, c.PeerPort))
	}
	peers, err := config.Founders(addresses, c.Zones, c.Replicas)
	if err != nil {
		return err
	}
	node := c.node(cluster, peers)
	if err := cmp.Or(c.apply(&node, c.hostFlags), config.CheckIssuable(node)); err != nil {
		return err
	}
	kit, err := config.NewKit(c.Dir)
	for i := 0; i < len(c.Hosts) && err == nil; i++ {
		err = issue(kit, i+1, c.Hosts[i], node)
	}
	if err == nil && len(c.Hosts) == 1 {
		fmt.Println("One node has one copy of everything, so start a continuous backup before any member announces.")
	}
	if err == nil && len(c.Zones) > 0 && len((&roster.Plan{Nodes: peers.Roster()}).Zones()) < roster.VotersMin {
		fmt.Println("With fewer than three zones, the cluster cannot lose one and go on.")
	}
	return err
}

type addNodeCommand struct {
	Dir  string `required:"" type:"existingdir" help:"The folder that init wrote."`
	Host string `arg:"" help:"The new machine's name or address, as the other nodes reach it."`
	hostFlags
}

func (c *addNodeCommand) Run(context.Context) error {
	kit := config.Kit(c.Dir)
	last, err := kit.Last()
	if err != nil {
		return err
	}
	added := config.PeerAddress{Address: address(c.Host, c.PeerPort)}
	for _, peer := range last.Peer.Nodes {
		added.ID = max(added.ID, peer.ID+1)
	}
	// The address may be that of a retired node. The cluster refuses it if that still answers there.
	peers := slices.DeleteFunc(last.Peer.Nodes, func(peer config.PeerAddress) bool { return peer.Address == added.Address })
	node := c.node(last.Cluster, config.Peer{Nodes: append(peers, added)})
	if err := node.Inherit(last); err != nil {
		return err
	}
	return issue(kit, int(added.ID), c.Host, node)
}
