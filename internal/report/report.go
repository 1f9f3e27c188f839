// Package report answers a site that tries the tracker beside its old one: how many announces were understood,
// whether the totals agree, what each stage of enforcement would hold, and from whom. A cluster and a backtest
// fill the same Report, and the console draws it.
package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Report is the whole answer. Amounts are bytes as announced, unless they are a Comparison's.
type Report struct {
	FromMs     int64     `json:"from" help:"The start of the first window with a verdict, or 0."`
	ToMs       int64     `json:"to" help:"The time of the last verdict, or the end of a backtest's trace."`
	Announces  Announces `json:"announces"`
	Uploaders  int       `json:"uploaders" help:"The members with upload that has had its verdict."`
	Judged     int64     `json:"judged" help:"That upload."`
	Stages     []Stage   `json:"stages" help:"What observe, hold and convict would each have made of it."`
	Timeline   []Moment  `json:"timeline"`
	Losers     []Loss    `json:"losers" help:"The members from whom convict would withhold most."`
	GoodLosers []Loss    `json:"good_losers" help:"The same among those in good standing, whom cheats would otherwise crowd out."`
	// Comparison is nil if nobody has told the site's own totals.
	Comparison           *Comparison `json:"comparison" help:"Null without a watching bridge."`
	TorrentsWithoutFiles int         `json:"torrents_without_files" help:"Those that no witness can audit."`
}

// Stage is the outcome of one stage of enforcement.
type Stage struct {
	Enforcement model.Enforcement `json:"enforcement"`
	Withheld    int64             `json:"withheld" help:"Upload that is held or forfeited after its verdict."`
	FromGood    int64             `json:"withheld_from_good" help:"The part of it whose members are in good standing, and so likely honest."`
	Members     int               `json:"members" help:"Those with any such upload."`
	Heavily     int               `json:"heavily" help:"Those of them for whom it is over a tenth of their upload."`
	Convicted   int               `json:"convicted"`
}

// Moment is the running totals at one time.
type Moment struct {
	AtMs int64 `json:"at"`
	Upload
}

// Upload is an amount that has had its verdict, and how much of it two stages would withhold.
type Upload struct {
	Judged       int64 `json:"judged"`
	UnderHold    int64 `json:"withheld_under_hold"`
	UnderConvict int64 `json:"withheld_under_convict"`
}

// Loss is what enforcement would cost one member.
type Loss struct {
	Member model.MemberID `json:"member"`
	Name   string         `json:"name,omitempty"`
	Upload
	Standing judge.Standing `json:"standing" help:"Under convict."`
	Reason   string         `json:"reason,omitempty" help:"For a standing other than good."`
}

// Announces says how many were understood.
type Announces struct {
	Total      int64     `json:"total"`
	Understood int64     `json:"understood" help:"Those that were counted, or refused by one of the site's own rules."`
	Refusals   []Refusal `json:"refusals"`
	Partial    bool      `json:"partial,omitempty" help:"Whether some node's counts are missing."`
	SinceMs    int64     `json:"since,omitempty" help:"The latest start of a node, which counts from its start."`
}

// Refusal is the announces that were not counted for one cause.
type Refusal struct {
	Cause      string `json:"cause"`
	Reason     string `json:"reason"`
	Count      int64  `json:"count"`
	Understood bool   `json:"understood"`
}

// Acknowledged is the name under which CountAnnounces takes the announces that have no refusal.
const Acknowledged = "acknowledged"

// CountAnnounces takes counts by the name of a model.Cause. Those that came during a load are nobody's failure, and are left out.
func CountAnnounces(byCause map[string]int64) Announces {
	a := Announces{Total: byCause[Acknowledged], Understood: byCause[Acknowledged]}
	missed := []model.Cause{model.CauseMalformed, model.CauseUnknownPasskey, model.CauseUnregistered, model.CauseRecordLimit}
	for cause := range model.Causes {
		count := byCause[cause.String()]
		if count == 0 || cause.Applied() || cause == model.CauseMovingIn {
			continue
		}
		refusal := Refusal{cause.String(), cause.Reason(), count, !cause.Passing() && !slices.Contains(missed, cause)}
		if a.Total, a.Refusals = model.Add(a.Total, count), append(a.Refusals, refusal); refusal.Understood {
			a.Understood = model.Add(a.Understood, count)
		}
	}
	slices.SortStableFunc(a.Refusals, func(a, b Refusal) int { return cmp.Compare(b.Count, a.Count) })
	return a
}

// Name fills in the members' names.
func (r *Report) Name(nameOf func(model.MemberID) string) {
	for _, losers := range [][]Loss{r.Losers, r.GoodLosers} {
		for i := range losers {
			losers[i].Name = nameOf(losers[i].Member)
		}
	}
	if r.Comparison != nil {
		for i := range r.Comparison.Furthest {
			r.Comparison.Furthest[i].Name = nameOf(r.Comparison.Furthest[i].Member)
		}
	}
}

// Summary is the answer in a few sentences.
func (r *Report) Summary() (sentences []string) {
	say := func(format string, values ...any) { sentences = append(sentences, fmt.Sprintf(format, values...)) }
	since := ""
	if r.FromMs != 0 && r.Announces.SinceMs > r.FromMs {
		since = " since each node last started"
	}
	if a := r.Announces; a.Total == 0 {
		say("No announce has arrived%s.", since)
	} else {
		say("%s of %d announces were understood%s.", Percent(a.Understood, a.Total), a.Total, since)
	}
	if c := r.Comparison; c != nil {
		say("Upload is %s here and %s on the site, and download is %s here and %s on the site. They agree for %d of %d members.",
			signed(c.Ours.Uploaded), signed(c.Site.Uploaded), signed(c.Ours.Downloaded), signed(c.Site.Downloaded), c.Agreeing, c.Members)
	}
	if r.Judged == 0 {
		say("No upload has had its verdict yet.")
		return sentences
	}
	for _, s := range r.Stages {
		if s.Enforcement == model.EnforceObserve {
			continue
		}
		convictions := ""
		if s.Enforcement == model.EnforceConvict {
			convictions = fmt.Sprintf(", and convict %d", s.Convicted)
		}
		say("The enforcement %s would withhold %s of %s (%s) from %d of %d uploaders%s. Members in good standing would lose %s of that.",
			s.Enforcement, model.FormatBytes(s.Withheld), model.FormatBytes(r.Judged), Percent(s.Withheld, r.Judged), s.Members, r.Uploaders, convictions, model.FormatBytes(s.FromGood))
	}
	const losersNamed = 3
	var named []string
	for _, l := range r.Losers[:min(len(r.Losers), losersNamed)] {
		named = append(named, fmt.Sprintf("%d (%s)", l.Member, model.FormatBytes(l.UnderConvict)))
	}
	if len(named) > 0 {
		say("The members who would lose most are %s.", strings.Join(named, ", "))
	}
	return sentences
}

// Percent never rounds a part to all or to nothing.
func Percent(part, whole int64) string {
	if part <= 0 || whole <= 0 {
		return "0%"
	}
	if part >= whole {
		return "100%"
	}
	return fmt.Sprintf("%.2f%%", min(max(100*float64(part)/float64(whole), 0.01), 99.99))
}

func signed(bytes int64) string {
	if bytes < 0 {
		return "-" + model.FormatBytes(-float64(bytes))
	}
	return model.FormatBytes(bytes)
}
