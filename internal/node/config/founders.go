package config

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// Founders describes a new cluster's nodes, with the ids 1, 2, and so on. It takes one zone
// for each address, or none at all, and refuses what the roster would.
func Founders(addresses, zones []string, replicas roster.Replicas) (Peer, error) {
	if len(zones) != 0 && len(zones) != len(addresses) {
		return Peer{}, fmt.Errorf("zones: give one for each of the %d nodes, in their order, and not %d", len(addresses), len(zones))
	}
	var peer Peer
	for i, address := range addresses {
		peer.Nodes = append(peer.Nodes, PeerAddress{ID: uint16(i + 1), Address: address})
	}
	for i, zone := range zones {
		if err := roster.CheckZone(zone); err != nil {
			return Peer{}, err
		}
		peer.Nodes[i].Zone = zone
	}
	if replicas != roster.VotersMin {
		peer.Replicas = replicas
	}
	if err := CheckPeers(peer.Nodes); err != nil {
		return Peer{}, fmt.Errorf("hosts: %w; give each machine's name or address once, without a port", err)
	}
	_, err := roster.NewPlan(peer.Roster(), replicas, fsm.Layout{})
	return peer, err
}

// Roster returns the nodes as the roster lists them.
func (p *Peer) Roster() (nodes []roster.Node) {
	for _, node := range p.Nodes {
		nodes = append(nodes, roster.Node{ID: roster.NodeID(node.ID), Addr: node.Address, Zone: node.Zone})
	}
	return nodes
}
