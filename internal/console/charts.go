package console

import (
	"cmp"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/console/plot"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// creditChart stacks credited, forfeited and held bytes, whose top edge is the claim.
func creditChart(timeline []api.Moment) *plot.Chart {
	held := plot.Series{Name: "held", Class: "held", Shape: plot.Area}
	forfeited := plot.Series{Name: "forfeited", Class: "forfeited", Shape: plot.Area}
	credited := plot.Series{Name: "credited", Class: "credited", Shape: plot.Area}
	claimed := plot.Series{Name: "claimed", Class: "claimed", Shape: plot.Line}
	for _, m := range timeline {
		held.Add(m.AtMs, m.Claimed)
		forfeited.Add(m.AtMs, m.Credited+m.Forfeited)
		credited.Add(m.AtMs, m.Credited)
		claimed.Add(m.AtMs, m.Claimed)
	}
	return plot.New("Claimed, credited, held and forfeited upload over time", plot.TimeAxis, plot.BytesAxis, held, forfeited, credited, claimed)
}

// balanceChart shows running totals, since upload and the download that backs it
// are announced up to an interval apart and need not match window by window.
func balanceChart(windows []api.SwarmWindow, windowMs int64) *plot.Chart {
	series := []plot.Series{
		{Name: "download announced", Class: "credited", Shape: plot.Area},
		{Name: "received by witnesses", Class: "witnessed", Shape: plot.Line},
		{Name: "upload claimed", Class: "claimed", Shape: plot.Line},
	}
	var totals [3]float64
	for _, w := range windows {
		for i, bytes := range []int64{w.Downloaded, w.Witnessed, w.Uploaded} {
			series[i].Points = append(series[i].Points,
				plot.Point{X: float64(w.StartMs), Y: totals[i]}, plot.Point{X: float64(w.StartMs + windowMs), Y: totals[i] + float64(bytes)})
			totals[i] += float64(bytes)
		}
	}
	return plot.New("Upload against download over time", plot.TimeAxis, plot.BytesAxis, series...)
}

// claimsChart places each member by how much it claimed, and how fast against the baseline.
// A member who claimed in a window where nobody downloaded has no baseline of its
// own, and is the very one to show, so it gets that of the swarm's busiest window.
func claimsChart(swarm *api.Swarm) *plot.Chart {
	var busiest api.SwarmWindow
	for _, w := range swarm.Windows {
		if w.Downloaded > busiest.Downloaded {
			busiest = w
		}
	}
	backed := plot.Series{Name: "mostly backed", Class: "credited", Shape: plot.Dots}
	unbacked := plot.Series{Name: "mostly not backed", Class: "forfeited", Shape: plot.Dots}
	for _, m := range swarm.Members {
		baseline := cmp.Or(m.BaselineBytesPerSec, busiest.BaselineBytesPerSec)
		if m.BytesPerSec == 0 || baseline == 0 {
			continue
		}
		dot := plot.Point{
			X: float64(m.Uploaded), Y: float64(m.BytesPerSec) / float64(baseline), Link: fmt.Sprintf("/console/members/%d", m.Member),
			Label: fmt.Sprintf("Member %d: %s claimed, %s backed", m.Member, model.FormatBytes(m.Uploaded), model.FormatBytes(m.Backed)),
		}
		if m.Backed >= m.Uploaded/2 {
			backed.Points = append(backed.Points, dot)
		} else {
			unbacked.Points = append(unbacked.Points, dot)
		}
	}
	return plot.New("Each member's upload rate against the swarm's baseline", plot.LogBytesAxis, plot.RatioAxis, backed, unbacked)
}
