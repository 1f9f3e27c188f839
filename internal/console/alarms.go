package console

import (
	"fmt"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const machinesToConvict = 3

// alarm is a banner for something that weakens the verdicts, and the page that explains it.
type alarm struct{ Text, Link string }

func (v *visit) alarms() (alarms []alarm, _ error) {
	cluster, err := run(v, api.GetCluster, &api.None{})
	if err != nil {
		return nil, err
	}
	for _, node := range cluster.Nodes {
		if !node.Reachable {
			alarms = append(alarms, alarm{fmt.Sprintf("Node %d does not answer.", node.ID), "/console/cluster"})
		}
		if len(node.ExpiredCertificates) > 0 {
			alarms = append(alarms, alarm{fmt.Sprintf("Node %d serves an expired certificate.", node.ID), "/console/cluster"})
		}
	}
	hosts, err := run(v, api.ListHosts, &api.None{})
	var live, silent, flagged int
	for _, host := range hosts.Hosts {
		if host.State == api.HostLive {
			live++
		}
		if host.State == api.HostSilent {
			silent++
		} else if host.State == api.HostLive && (host.Flag != "" || len(host.Problems) > 0) {
			flagged++
		}
	}
	if live < machinesToConvict && v.Rules.Enforcement == model.EnforceConvict {
		alarms = append(alarms, alarm{"Fewer than three witness machines are live, so nobody can be convicted on new audits.", "/console/witnesses"})
	}
	if silent > 0 {
		alarms = append(alarms, alarm{fmt.Sprintf("Witness machines that are silent: %d.", silent), "/console/witnesses"})
	}
	if flagged > 0 {
		alarms = append(alarms, alarm{fmt.Sprintf("Witness machines that are flagged: %d.", flagged), "/console/witnesses"})
	}
	return alarms, err
}
