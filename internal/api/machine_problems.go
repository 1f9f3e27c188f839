package api

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// failedTasksMax tasks in a row without a connection are a problem. Derived: if half of
	// all tasks meet nobody, chance gives such a run once in a million.
	failedTasksMax = 20
	// failedAddrsMax is the same for addresses, which may be mostly firewalled. Derived:
	// with four in five unconnectable, chance gives such a run once in 70,000.
	failedAddrsMax = 50
)

// ProblemReachesNobody is the Kind for a machine whose recent tasks made no connection.
const ProblemReachesNobody = "reaches_nobody"

// Problem is something that keeps a witness host from doing its work.
type Problem struct {
	Kind   string `json:"kind" help:"reaches_nobody, no_ipv4_answers, no_ipv6_answers, no_calls, no_address, private_address, shared_token or outdated."`
	Advice string `json:"advice"`
}

func problemsOf(m *directory.WitnessHost, policy *model.Policy, nowMs int64) (problems []Problem) {
	if m.Revoked || m.Host.Retired || !m.SeenLately(policy, nowMs) {
		return nil
	}
	note := func(holds bool, kind, format string, args ...any) {
		if holds {
			problems = append(problems, Problem{kind, fmt.Sprintf(format, args...)})
		}
	}
	status, failed := &m.Host.Status, m.Host.Status.Failures
	note(failed.Tasks >= failedTasksMax, ProblemReachesNobody, "Its last %d tasks reached nobody. Check its firewall, routes and address families.", failed.Tasks)
	note(failed.DialsV4 >= failedAddrsMax, "no_ipv4_answers", "It could not dial any of the last %d IPv4 addresses.", failed.DialsV4)
	note(failed.DialsV6 >= failedAddrsMax, "no_ipv6_answers", "It could not dial any of the last %d IPv6 addresses.", failed.DialsV6)
	note(failed.Calls >= failedAddrsMax, "no_calls", "None of the last %d members that were given a port called it. Open its whole port range.", failed.Calls)
	note(len(m.Addrs()) == 0 && !status.Capped(), "no_address", "It has lost the address that it was told to listen on.")
	note(slices.ContainsFunc(m.Addrs(), netip.Addr.IsPrivate), "private_address",
		"Members outside its network cannot dial its private address. Behind a NAT, use --advertise.")
	note(m.Host.RivalAtMs > 0 && nowMs-m.Host.RivalAtMs <= directory.LeaseMs(policy), "shared_token",
		"A second process, at %v, uses its token and is kept idle. Give each host a token of its own.", m.Host.RivalAddr)
	note(status.Level < policy.FeatureLevel(), "outdated", "It runs an earlier release, whose audits prove less and convict nobody. Upgrade it.")
	return problems
}
