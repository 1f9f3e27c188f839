package check

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// auditChecks need a run with closed audits.
var auditChecks = []check{
	{"2 a convict's missing report is never guilty", (*run).convictsWaitToo},
	{"2 a convict's complete reports are guilty", (*run).convictsAreGuilty},
	{"C a steady inflater is convicted", (*run).inflatersConvicted},
	{"C no conviction short of the bar", (*run).barReached},
	{"C a stolen passkey goes to staff", (*run).robbedReferred},
	{"C an inflater is paid only what it sent", (*run).inflationUnpaid},
}

// firstGuilty returns a member's first guilty verdict, whose N is 0 if it has none.
func (x *run) firstGuilty(member int32) (first peerObservation) {
	for _, verdict := range x.history[member] {
		if verdict.Kind == record.Guilty && (first.N == 0 || verdict.N < first.N) {
			first = verdict
		}
	}
	return first
}

// ofConvicts passes on the verdicts that follow a member's conviction by closed audits.
func (x *run) ofConvicts(visit func(record.Trial, peerObservation)) func(record.Trial, peerObservation) {
	return func(trial record.Trial, verdict peerObservation) {
		if first := x.firstGuilty(trial.Member); !trial.Level1 && first.N > 0 && verdict.N >= first.N {
			visit(trial, verdict)
		}
	}
}

func (x *run) convictsWaitToo(result *Result) {
	x.unreported(x.ofConvicts(func(trial record.Trial, verdict peerObservation) {
		result.expect(verdict.Kind == record.Insufficient, func() string { return describeTrial(trial, verdict) })
	}))
}

// convictsAreGuilty is the control of convictsWaitToo: but for the missing report, those verdicts would be guilty.
func (x *run) convictsAreGuilty(result *Result) {
	x.reported(x.ofConvicts(func(trial record.Trial, verdict peerObservation) {
		if !x.lapseOf(trial.Member).covers(verdict) {
			result.expect(verdict.Kind == record.Guilty, func() string { return describeTrial(trial, verdict) })
		}
	}))
}

func (x *run) withRole(role record.Role) []record.Audited {
	return slices.DeleteFunc(slices.Clone(x.Audited), func(a record.Audited) bool { return a.Role != role })
}

func (x *run) describeAudited(a record.Audited) string {
	audits := groupBy(x.Audits, func(a record.Audit) int32 { return a.Member })[a.Member]
	return fmt.Sprintf("%+v after %d closed audits", a, len(audits))
}

func (x *run) inflatersConvicted(result *Result) {
	for _, a := range x.withRole(record.Inflates) {
		result.expect(a.Standing == "convicted" && x.firstGuilty(a.Member).N > 0, func() string { return x.describeAudited(a) })
	}
}

func (x *run) robbedReferred(result *Result) {
	for _, a := range x.withRole(record.Robbed) {
		result.expect(a.Standing == "suspect" && a.Referral == "needs_new_passkey", func() string { return x.describeAudited(a) })
	}
}

func (x *run) barReached(result *Result) {
	for _, a := range x.Audited {
		if guilty := x.firstGuilty(a.Member); guilty.N > 0 {
			x.expectBar(result, a.Member, 0, guilty)
		}
	}
}

// expectBar takes every audit that was reported since a time for a win.
// Leaving out the two machines with the most, they must reach the bar at its lowest, 2/α.
func (x *run) expectBar(result *Result, member int32, since record.Time, guilty peerObservation) {
	needed := math.Log(2*float64(x.Members)/0.01) / math.Log(4)
	byMachine := map[int]int{-1: 0, -2: 0}
	for _, audit := range x.Audits {
		if inTime := since <= audit.At && audit.At < guilty.at; audit.Member == member && audit.Reported && inTime {
			byMachine[audit.Machine]++
		}
	}
	wins, counts := 0, slices.Sorted(maps.Values(byMachine))
	for _, count := range counts[:len(counts)-2] {
		wins += count
	}
	result.expect(float64(wins) >= needed, func() string {
		return fmt.Sprintf("member %d was guilty at %v after audits by machine of %v, and needs %.1f", member, guilty.at, counts, needed)
	})
}

// inflationUnpaid allows each audit its request and 16 bytes, the slack of 2%, and the allowance of a tenth.
func (x *run) inflationUnpaid(result *Result) {
	for _, a := range slices.Concat(x.withRole(record.Inflates), x.withRole(record.Robbed)) {
		var backed int64
		for _, audit := range x.Audits {
			if audit.Member == a.Member {
				backed += audit.Took + 16
			}
		}
		read, found := x.lastRead(a.Member, record.Final)
		result.expect(found && float64(read.Credited) <= 1.02*1.1*float64(backed), func() string {
			return fmt.Sprintf("witnesses took %d from %s", backed, describeRead(read))
		})
	}
}
