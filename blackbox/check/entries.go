package check

import (
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/blackbox/record"
)

func statementBegan(s record.Statement) record.Time { return s.From }
func statementEnded(s record.Statement) record.Time { return s.To }

func describeStatement(s record.Statement) string {
	return fmt.Sprintf("member %d's %d entries from %v to %v, which credit %d and forfeit %d",
		s.Member, len(s.Digests), s.From, s.To, s.Credited, s.Forfeited)
}

// entriesOnlyGrow counts a case only if the earlier reading was taken under load. Any other can still fail.
func (x *run) entriesOnlyGrow(result *Result) {
	for _, statements := range x.statements {
		var longest record.Statement
		sweep(statements, statementEnded, func(s record.Statement) {
			if len(s.Digests) > len(longest.Digests) {
				longest = s
			}
		}, statements, statementBegan, func(s record.Statement) {
			shown := len(longest.Digests)
			if kept := len(s.Digests) >= shown && slices.Equal(s.Digests[:shown], longest.Digests); !kept || shown > 0 && longest.To < x.Load.To {
				result.expect(kept, func() string {
					return fmt.Sprintf("%s, do not begin with %s", describeStatement(s), describeStatement(longest))
				})
			}
		})
	}
}

// entriesAddUp holds each statement between the totals that were read before and
// after it, since credit may be released at any time.
func (x *run) entriesAddUp(result *Result) {
	for member, statements := range x.statements {
		for _, s := range statements {
			wrong := slices.IndexFunc(x.reads[member], func(r record.Read) bool {
				return r.To < s.From && (r.Credited > s.Credited || r.Forfeited > s.Forfeited) ||
					s.To < r.From && (r.Credited < s.Credited || r.Forfeited < s.Forfeited)
			})
			result.expect(wrong < 0, func() string {
				return fmt.Sprintf("%s, against %s", describeStatement(s), describeRead(x.reads[member][wrong]))
			})
		}
	}
}
