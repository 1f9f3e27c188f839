package check

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

// switchChecks need a run in which closed audits convict a member before the switch to feature level 4.
var switchChecks = []check{
	{"C only the switch turns a conviction into a referral", (*run).referredAtSwitch},
	{"C a referred member is guilty only by new audits", (*run).convictedAnew},
}

// lapse is the time in which a member is no longer convicted. Its numbers are those of the member's verdicts.
type lapse struct {
	// reads are all that followed a conviction and did not show it.
	reads []record.Standing
	// after is the last that is known to be under the first conviction.
	after int
	// ended is the guilty verdict that convicted the member again, or zero.
	ended peerObservation
}

func (l lapse) covers(verdict peerObservation) bool {
	return len(l.reads) > 0 && verdict.N > l.after && (l.ended.N == 0 || verdict.N < l.ended.N)
}

// verdictsAt returns how many verdicts a member had when it was read.
func (x *run) verdictsAt(read record.Standing) (n int) {
	history := x.history[read.Member]
	for judged := int64(0); judged < read.Judged && n < len(history); judged += history[n].Claimed {
		n++
	}
	return n
}

// sinceConviction returns a member's reads from the first that showed it convicted.
func (x *run) sinceConviction(member int32) (reads []record.Standing) {
	for _, read := range x.Standings {
		if read.Member == member && (len(reads) > 0 || read.Convicted()) {
			reads = append(reads, read)
		}
	}
	return reads
}

func (x *run) lapseOf(member int32) (l lapse) {
	reads := x.sinceConviction(member)
	first := slices.IndexFunc(reads, func(s record.Standing) bool { return !s.Convicted() })
	if first < 0 {
		return l
	}
	l.after, l.reads = x.verdictsAt(reads[first-1]), slices.DeleteFunc(reads[first:], record.Standing.Convicted)
	history, referredBy := x.history[member], x.verdictsAt(l.reads[0])
	for n := l.after + 1; n <= len(history) && l.ended.N == 0; n++ {
		switch {
		case history[n].Kind != record.Guilty:
		case n <= referredBy:
			l.after = n
		default:
			l.ended = history[n]
		}
	}
	return l
}

func (x *run) referredAtSwitch(result *Result) {
	for _, a := range x.withRole(record.Inflates) {
		changes := slices.CompactFunc(x.sinceConviction(a.Member), func(a, b record.Standing) bool { return a.Convicted() == b.Convicted() })
		ok := len(changes) == 3 // convicted, referred, and convicted again
		if ok {
			referred := changes[1]
			inTime := x.Switch.From < referred.To && referred.From < x.Switch.To
			ok = inTime && referred.Standing == "suspect" && referred.Referral == "earlier_conviction"
		}
		result.expect(ok, func() string {
			return fmt.Sprintf("the switch was in %+v, and the standing changed by %+v", x.Switch, changes)
		})
	}
}

func (x *run) convictedAnew(result *Result) {
	for _, a := range x.withRole(record.Inflates) {
		l := x.lapseOf(a.Member)
		if l.ended.N == 0 {
			continue
		}
		last := l.reads[len(l.reads)-1]
		result.expect(l.ended.N > x.verdictsAt(last), func() string { return fmt.Sprintf("%+v came before %+v", l.ended.Verdict, last) })
		x.expectBar(result, a.Member, x.Switch.From, l.ended)
	}
}
