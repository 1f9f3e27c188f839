package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

const (
	claimedLag = 5 * time.Second
	// recovery is how long after a fault's end its node may still be starting.
	recovery = 10 * time.Second
)

// amount is a sum of claims.
type amount struct{ uploaded, downloaded int64 }

func (a *amount) add(c record.Claim) {
	a.uploaded += c.Uploaded
	a.downloaded += c.Downloaded
}

func (a amount) covers(other amount) bool {
	return a.uploaded >= other.uploaded && a.downloaded >= other.downloaded
}

func (x *run) allAcknowledged(result *Result) {
	for _, claim := range x.Claims {
		result.expect(claim.To != 0, func() string { return fmt.Sprintf("never acknowledged: %+v", claim) })
	}
}

// lastRead returns a member's last read from one source.
func (x *run) lastRead(member int32, source record.Source) (last record.Read, found bool) {
	for _, read := range x.reads[member] {
		if read.Source == source && read.To >= last.To {
			last, found = read, true
		}
	}
	return last, found
}

func (x *run) exactTotals(result *Result) {
	for member, claims := range x.claims {
		var proven, want amount
		for _, claim := range claims {
			if want.add(claim); !claim.Unproven {
				proven.add(claim)
			}
		}
		got, found := x.lastRead(member, record.Final)
		counted := amount{got.Claimed, got.Downloaded}
		result.expect(found && counted.covers(proven) && want.covers(counted), func() string {
			text := fmt.Sprintf("member %d sent %+v, but ends as %s", member, want, describeRead(got))
			// Amounts are random, so a single claim that was lost or doubled can be named.
			for _, claim := range claims {
				if off := got.Claimed - want.uploaded; off != 0 && claim.Uploaded == max(off, -off) {
					text += fmt.Sprintf("; the difference is %+v", claim)
				}
			}
			return text
		})
	}
}

func (x *run) neverAhead(result *Result) {
	for member, reads := range x.reads {
		var sent amount
		sweep(x.claims[member], func(c record.Claim) record.Time { return c.From }, sent.add,
			reads, func(r record.Read) record.Time { return r.To }, func(read record.Read) {
				result.expect(read.Claimed <= sent.uploaded && read.Downloaded <= sent.downloaded, func() string {
					return fmt.Sprintf("only %+v was sent before %s", sent, describeRead(read))
				})
			})
	}
}

// calm reports whether all nodes should have been ready throughout the span.
func calm(faults []record.Fault, span record.Span) bool {
	return !slices.ContainsFunc(faults, func(f record.Fault) bool { return touches(f, span) })
}

func touches(f record.Fault, span record.Span) bool {
	return f.Kind != record.NoFault && f.From <= span.To && span.From <= f.To.Add(recovery)
}

// promisedThrough is the time before which a read must lack no acknowledged claim, or zero.
// Only a fault excuses a delay, and only as far as the reply states it.
func (x *run) promisedThrough(r record.Read) record.Time {
	due := r.From.Add(-claimedLag)
	if r.Stated && !r.Delayed || calm(x.faults, record.Span{From: due, To: r.To}) {
		return max(due, r.Through)
	}
	return r.Through
}

func (x *run) fresh(result *Result) {
	for member, reads := range x.reads {
		var owed amount
		sweep(x.claims[member], func(c record.Claim) record.Time { return c.To }, func(c record.Claim) {
			if c.To != 0 && !c.Unproven {
				owed.add(c)
			}
		}, reads, x.promisedThrough, func(read record.Read) {
			if through := x.promisedThrough(read); through > 0 {
				result.expect(read.Claimed >= owed.uploaded, func() string {
					return fmt.Sprintf("%+v was acknowledged by %v, for %s, %+v", owed, through, describeRead(read), read.Delay)
				})
			}
		})
	}
}

// redirectsEnd also shows that the run had redirects.
func (x *run) redirectsEnd(result *Result) {
	for _, attempt := range x.Attempts {
		if attempt.Ticketed {
			result.expect(attempt.Outcome != record.Wrong, func() string { return fmt.Sprintf("%+v", attempt) })
		}
	}
}
