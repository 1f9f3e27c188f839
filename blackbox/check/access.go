package check

import (
	"fmt"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// banLag is how long a node that is cut off from the directory may go on acknowledging a banned member.
const banLag = 4 * time.Second

func (x *run) decisionsByMember() map[int32][]record.Decision {
	inOrder := sortedBy(x.Decisions, func(d record.Decision) record.Time { return d.From })
	return groupBy(inOrder, func(d record.Decision) int32 { return d.Member })
}

func (x *run) decidedOnce(result *Result) {
	for member, decisions := range x.decisionsByMember() {
		var last record.Statement
		for _, statement := range x.statements[member] {
			if statement.From > last.From {
				last = statement
			}
		}
		want := len(groupBy(decisions, func(d record.Decision) bool { return d.InHistory })[true])
		result.expect(last.Decisions == want, func() string {
			return fmt.Sprintf("member %d had %d bans and pardons, and its history has %d", member, want, last.Decisions)
		})
	}
}

// governed calls visit, in order of sending, with each announce that began after a decision
// had returned, and ended before the member's next one was first sent.
func (x *run) governed(blocks bool, visit func(record.Decision, record.Access)) {
	inOrder := sortedBy(x.Accesses, func(a record.Access) record.Time { return a.From })
	accesses := groupBy(inOrder, func(a record.Access) int32 { return a.Member })
	for member, decisions := range x.decisionsByMember() {
		for i, decision := range decisions {
			for _, a := range accesses[member] {
				if decision.Blocks == blocks && decision.To <= a.From && (i+1 == len(decisions) || a.To < decisions[i+1].From) {
					visit(decision, a)
				}
			}
		}
	}
}

// bansHold allows a node its lag only until it has first refused the member.
func (x *run) bansHold(result *Result) {
	type banOnNode struct {
		ban  record.Decision
		node uint8
	}
	reached := map[banOnNode]bool{}
	x.governed(true, func(ban record.Decision, a record.Access) {
		key := banOnNode{ban, a.Node}
		if reached[key] || a.From > ban.To.Add(banLag) {
			result.expect(a.Refused, func() string { return fmt.Sprintf("%+v after %+v", a, ban) })
		}
		reached[key] = reached[key] || a.Refused
	})
}

func (x *run) pardonsHold(result *Result) {
	x.governed(false, func(pardon record.Decision, a record.Access) {
		result.expect(!a.Refused, func() string { return fmt.Sprintf("%+v after %+v", a, pardon) })
	})
}

func (x *run) speedersSuspect(result *Result) {
	for _, speeder := range x.Speeders {
		result.expect(speeder.Standing == "suspect", func() string { return fmt.Sprintf("%+v", speeder) })
	}
}
