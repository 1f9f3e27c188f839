package api

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// failedAddrsMax addresses in a row without a connection are a problem. Derived:
	// with four in five unconnectable, chance gives such a run once in 70,000.
	failedAddrsMax = 50
	// A machine seems blocked if it reaches under half of the members that the others would have, and those are at least
	// comparedTasksMin. Derived: by a Chernoff bound, chance does that less than once in 250,000 if tasks are independent.
	comparedTasksMin = 100
)

// ProblemReachesNobody is the Kind for a machine whose recent tasks made no connection.
const ProblemReachesNobody = "reaches_nobody"

// Problem is something that keeps a witness host from doing its work.
type Problem struct {
	Kind   string `json:"kind" help:"reaches_nobody, no_ipv4_answers, no_ipv6_answers, no_calls, no_address, private_address, shared_address, seems_blocked, shared_token or outdated."`
	Advice string `json:"advice"`
}

// fleet is what the running machines are compared by.
type fleet struct {
	byAddr map[netip.Addr][]model.HostID
	work   model.Work
}

func fleetOf(hosts []directory.WitnessHost, policy *model.Policy, nowMs int64) fleet {
	f := fleet{byAddr: map[netip.Addr][]model.HostID{}}
	for i := range hosts {
		if m := &hosts[i]; m.Running(policy, nowMs) {
			for _, addr := range m.Addrs() {
				f.byAddr[addr.Unmap()] = append(f.byAddr[addr.Unmap()], m.ID)
			}
			f.work = f.work.Plus(recentWork(m, nowMs)...)
		}
	}
	return f
}

// recentWork is a machine's work of today and yesterday.
func recentWork(m *directory.WitnessHost, nowMs int64) (work model.Work) {
	for _, day := range m.Host.Days {
		if day.StartMs > nowMs-2*model.DayMs {
			work = work.Plus(day.Work...)
		}
	}
	return work
}

// sharingWith lists the other machines that have one of a machine's addresses.
func (f *fleet) sharingWith(m *directory.WitnessHost) (others []model.HostID) {
	for _, addr := range m.Addrs() {
		others = append(others, f.byAddr[addr.Unmap()]...)
	}
	slices.Sort(others)
	return slices.DeleteFunc(slices.Compact(others), func(id model.HostID) bool { return id == m.ID })
}

// reach returns how many of a machine's tasks made a connection, and how many would have at the other machines'
// rates. It compares each kind of task apart, since their rates differ, and only those that the others have often run.
func (f *fleet) reach(own model.Work) (reached, expected int64) {
	for _, others := range f.work.Since(own) {
		i := slices.IndexFunc(own, func(k model.KindWork) bool { return k.Kind == others.Kind })
		if i >= 0 && others.Tasks >= comparedTasksMin {
			reached, expected = model.Add(reached, own[i].Reached), model.Add(expected, model.Scale(own[i].Tasks, others.Reached, others.Tasks))
		}
	}
	return reached, expected
}

func problemsOf(m *directory.WitnessHost, f *fleet, policy *model.Policy, nowMs int64) (problems []Problem) {
	if !m.Running(policy, nowMs) {
		return nil
	}
	note := func(holds bool, kind, format string, args ...any) {
		if holds {
			problems = append(problems, Problem{kind, fmt.Sprintf(format, args...)})
		}
	}
	status, failed := &m.Host.Status, m.Host.Status.Failures
	note(status.ReachesNobody(), ProblemReachesNobody, "Its last %d tasks reached nobody. Check its firewall, routes and address families.", failed.Tasks)
	note(failed.DialsV4 >= failedAddrsMax, "no_ipv4_answers", "It could not dial any of the last %d IPv4 addresses.", failed.DialsV4)
	note(failed.DialsV6 >= failedAddrsMax, "no_ipv6_answers", "It could not dial any of the last %d IPv6 addresses.", failed.DialsV6)
	note(failed.Calls >= failedAddrsMax, "no_calls", "None of the last %d members that were given a port called it. Open its whole port range.", failed.Calls)
	note(len(m.Addrs()) == 0 && !status.Capped(), "no_address", "It has lost the address that it was told to listen on.")
	note(slices.ContainsFunc(m.Addrs(), netip.Addr.IsPrivate), "private_address",
		"Members outside its network cannot dial its private address. Behind a NAT, use --advertise.")
	sharing := f.sharingWith(m)
	note(len(sharing) > 0, "shared_address",
		"It shares an address with the machines %v, so a member that blocks or recognizes one does so for all. Give each its own.", sharing)
	reached, expected := f.reach(recentWork(m, nowMs))
	note(expected >= comparedTasksMin && reached < expected/2, "seems_blocked",
		"Since yesterday %d of its tasks made a connection, where the other machines would have made %d. Members may be blocking its address.", reached, expected)
	note(m.Host.RivalAtMs > 0 && nowMs-m.Host.RivalAtMs <= directory.LeaseMs(policy), "shared_token",
		"A second process, at %v, uses its token and is kept idle. Give each host a token of its own.", m.Host.RivalAddr)
	note(status.Level < policy.FeatureLevel() && !status.Level.Follows(model.OwnersEvidence), "outdated", "It runs an earlier release, whose audits prove less and convict nobody. Upgrade it.")
	return problems
}
