package console

import (
	"fmt"
	"html/template"
	"io"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/console/plot"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/report"
)

const losersListed = 25

// reportPage is a report with its plots. A page in a file of its own has a Style, and no links.
type reportPage struct {
	*report.Report
	Style template.CSS
}

func (v *visit) report() error {
	answer, err := ask(v, api.GetReport)
	if err != nil {
		return err
	}
	if answer.Report == nil {
		v.w.Header().Set("Refresh", "1")
	}
	return v.show("report", reportPage{Report: answer.Report})
}

// WriteReport writes a report as one HTML file that loads nothing else.
func WriteReport(w io.Writer, r *report.Report) error {
	style, err := files.ReadFile("static/console.css")
	if err != nil {
		return err
	}
	return new(console).parsePages()["report"].ExecuteTemplate(w, "file", reportPage{r, template.CSS(style)})
}

// Percent is report.Percent.
func (reportPage) Percent(part, whole int64) string { return report.Percent(part, whole) }

// reportedMember is a member's label, and its page if there is one.
type reportedMember struct{ Label, Link string }

// Member describes a member for the template "reported".
func (p reportPage) Member(id model.MemberID, name string) reportedMember {
	m := reportedMember{Label: labelOf(id, name)}
	if p.Style == "" {
		m.Link = fmt.Sprintf("/console/members/%d", id)
	}
	return m
}

// Listed returns the page with only the first of some losers, for the template "losers".
func (p reportPage) Listed(losers []report.Loss) reportPage {
	return reportPage{&report.Report{Losers: losers[:min(len(losers), losersListed)]}, p.Style}
}

// Cut returns how many Listed keeps, or zero if that is all.
func (reportPage) Cut(losers []report.Loss) int {
	if len(losers) > losersListed {
		return losersListed
	}
	return 0
}

// StagesChart shows how much of all upload each stage would withhold.
func (p reportPage) StagesChart() *plot.Chart {
	judged := plot.Series{Name: "paid at every stage", Class: "credited", Shape: plot.Area}
	convict := plot.Series{Name: "withheld only by convict", Class: "forfeited", Shape: plot.Area}
	hold := plot.Series{Name: "withheld by hold", Class: "held", Shape: plot.Area}
	for _, m := range p.Timeline {
		judged.Add(m.AtMs, m.Judged)
		convict.Add(m.AtMs, m.UnderConvict)
		hold.Add(m.AtMs, m.UnderHold)
	}
	return plot.New("Upload that has had its verdict, and the part that would be withheld", plot.TimeAxis, plot.BytesAxis, judged, convict, hold)
}

// LosersChart places members by what they uploaded and what they would lose.
func (p reportPage) LosersChart() *plot.Chart {
	series := map[judge.Standing]*plot.Series{
		judge.Good:      {Name: "good standing", Class: "witnessed", Shape: plot.Dots},
		judge.Suspect:   {Name: "suspect", Class: "held", Shape: plot.Dots},
		judge.Convicted: {Name: "convicted", Class: "forfeited", Shape: plot.Dots},
	}
	doubted := slices.DeleteFunc(slices.Clone(p.Losers), func(l report.Loss) bool { return l.Standing == judge.Good })
	for _, l := range append(doubted, p.GoodLosers...) {
		if s, member := series[l.Standing], p.Member(l.Member, l.Name); s != nil {
			s.Points = append(s.Points, plot.Point{
				X: float64(l.Judged), Y: 100 * float64(l.UnderConvict) / float64(l.Judged), Link: member.Link,
				Label: fmt.Sprintf("%s: %s of %s", member.Label, model.FormatBytes(l.UnderConvict), model.FormatBytes(l.Judged)),
			})
		}
	}
	return plot.New("The share that each of these members would lose, against its upload", plot.LogBytesAxis, plot.PercentAxis,
		*series[judge.Good], *series[judge.Suspect], *series[judge.Convicted])
}

// TotalsChart sets the tracker's upload or download beside the site's.
func (p reportPage) TotalsChart(of string) *plot.Chart {
	ours := plot.Series{Name: of + " here", Class: "credited", Shape: plot.Area}
	site := plot.Series{Name: of + " on the site", Class: "claimed", Shape: plot.Line}
	for _, r := range p.Comparison.Timeline {
		if of == "upload" {
			ours.Add(r.AtMs, max(0, r.Ours.Uploaded))
			site.Add(r.AtMs, max(0, r.Site.Uploaded))
		} else {
			ours.Add(r.AtMs, max(0, r.Ours.Downloaded))
			site.Add(r.AtMs, max(0, r.Site.Downloaded))
		}
	}
	return plot.New("Total "+of+" here and on the site", plot.TimeAxis, plot.BytesAxis, ours, site)
}
