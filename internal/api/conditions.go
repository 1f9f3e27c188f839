package api

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
)

// The audit log's actions for the conditions that webhooks are told of.
const (
	actionCaseOpened = "cases.open"
	actionConvicted  = "members.convict"
	actionRepair     = "cluster.needs_repair"
)

// repairLastsMs is how long a problem must have lasted, so that a quick restart or an election tells nobody.
const repairLastsMs = 5000

// conditions holds the entry for each condition that holds, by a key that begins with its action.
type conditions map[string]directory.Act

func (c conditions) add(action, instance, target, detail string) {
	c[action+" "+instance] = newAct(directory.SystemActor, action, target, detail)
}

func (s *Service) hasWebhooks() bool {
	hooks, _ := s.Directory.Webhooks()
	return len(hooks) > 0
}

// noteConditions logs the cases, convictions and repairs that are new, if any webhook would be told.
func (s *Service) noteConditions() error {
	if !s.hasWebhooks() {
		ended, _ := s.readEndedCases()
		return s.forgetEndedCases(ended) // or the first webhook would hear of them all
	}
	raised, open := s.Directory.Raised(), conditions{}
	allOpen := s.findCases(open, raised)
	ended, allEnded := s.readEndedCases()
	holding := ended.conditions()
	maps.Copy(holding, open)
	if err := s.logConditions(holding, raised, allOpen && allEnded, s.findRepairs(holding, raised)); err != nil {
		return err
	}
	return s.forgetEndedCases(ended)
}

// NoteRepairs is the part of a Round that asks no shard, and so can run more often.
func (s *Service) NoteRepairs() error {
	if !s.hasWebhooks() {
		return nil
	}
	raised, holding := s.Directory.Raised(), conditions{}
	return s.logConditions(holding, raised, false, s.findRepairs(holding, raised))
}

// noteCaseOf comes before a decision, which may end a case that no round has seen. The directory skips one that it knows.
func (s *Service) noteCaseOf(whole *ledger.Party) error {
	if !s.hasWebhooks() {
		return nil
	}
	holding := conditions{}
	holding.addCase(partyOf(whole), nil, func() (string, bool) { return whole.Reason(new(s.Directory.Policy())), true })
	return s.logConditions(holding, nil, false, false)
}

// logConditions logs those that hold and are not raised. Of a kind that has been seen whole, it ends the others.
func (s *Service) logConditions(holding conditions, raised map[string]bool, allCases, allRepairs bool) error {
	var changes []directory.Condition
	for key := range raised {
		known := allCases
		if strings.HasPrefix(key, actionRepair) {
			known = allRepairs
		}
		if _, holds := holding[key]; known && !holds {
			changes = append(changes, directory.Condition{Key: key})
		}
		delete(holding, key)
	}
	for _, key := range slices.Sorted(maps.Keys(holding)) {
		changes = append(changes, directory.Condition{Key: key, Act: holding[key]})
	}
	return s.changeConditions(changes)
}

func (s *Service) changeConditions(changes []directory.Condition) error {
	for part := range slices.Chunk(changes, fanout.CommandRowsMax) {
		if _, err := directory.NoteConditions.Call(s.Cluster, fsm.Directory, new(directory.ConditionChanges(part))); err != nil {
			return err
		}
	}
	return nil
}

// newSuspectsMax bounds the accounts that one round reads for their reasons. The other suspects wait for the next.
const newSuspectsMax = 1000

// findCases reports whether every member shard answered.
func (s *Service) findCases(holding conditions, raised map[string]bool) (complete bool) {
	groups, delay, err := s.caseGroups()
	policy, explained := s.Directory.Policy(), 0
	for _, a := range slices.Concat(groups...) {
		holding.addCase(a, raised, func() (string, bool) {
			if err != nil || explained >= newSuspectsMax && a.Standing != judge.Convicted {
				return "", false
			}
			explained++
			var whole *ledger.Party
			if whole, err = s.withAccount(a); err != nil {
				return "", false
			}
			return whole.Reason(&policy), true
		})
	}
	return err == nil && !delay.Delayed
}

// addCase adds a member's concerns, suspicion and conviction. The last two wait if they are new and explain fails.
func (c conditions) addCase(a *party, raised map[string]bool, explain func() (reason string, ok bool)) {
	target := fmt.Sprintf("/v1/members/%d", a.Member)
	addWithReason := func(action, instance string) {
		if raised[action+" "+instance] {
			c.add(action, instance, target, "") // it is not logged again
		} else if reason, ok := explain(); ok {
			c.add(action, instance, target, reason)
		}
	}
	for _, concern := range a.Concerns {
		c.add(actionCaseOpened, fmt.Sprint(target, " ", concern.Kind, " ", concern.OpenedAtMs), target, concern.Reason())
	}
	// A ban without a case makes its member suspect, which is no news to staff.
	if a.Standing != judge.Good && (a.Referral != ruling.ReferralBanned || raised[actionCaseOpened+" "+target]) {
		addWithReason(actionCaseOpened, target)
	}
	if a.Standing == judge.Convicted {
		addWithReason(actionConvicted, fmt.Sprint(target, " ", a.ConvictedAtMs))
	}
}

// repairWatch remembers when this node first saw each problem that it still sees.
type repairWatch struct {
	mu      sync.Mutex
	sinceMs map[string]int64
}

// figures finds the numbers in a problem's text, but for a node's id. They change while the problem lasts.
var figures = regexp.MustCompile(`(^Node \d+)|-?\d[\d.]*`)

// findRepairs reports whether it could tell.
func (s *Service) findRepairs(holding conditions, raised map[string]bool) (complete bool) {
	status, err := s.Cluster.Status()
	if err != nil {
		return false
	}
	s.repairs.mu.Lock()
	defer s.repairs.mu.Unlock()
	nowMs, sinceMs := s.NowMs(), map[string]int64{}
	for _, repair := range append(s.RepairsFor(&status), s.lostPortSettings(&status)...) {
		problem := figures.ReplaceAllString(repair.Problem, "$1")
		first, seen := s.repairs.sinceMs[problem]
		if !seen {
			first = nowMs
		}
		if sinceMs[problem] = first; nowMs-first >= repairLastsMs || raised[actionRepair+" "+problem] {
			holding.add(actionRepair, problem, "/v1/cluster", strings.TrimSpace(repair.Problem+" "+repair.Command))
		}
	}
	s.repairs.sinceMs = sinceMs
	return true
}

// Cases returns the counts of ListCases, for the node's own use.
func (s *Service) Cases() (CaseList, error) { return s.countCases(func([]*party, caseState) {}) }
