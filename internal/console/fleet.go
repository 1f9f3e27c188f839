package console

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

var modeNotices = map[directory.HostMode]string{
	directory.HostRun:   "The machine may be given tasks again.",
	directory.HostPause: "The machine is paused. It finishes the tasks that it has, so leave its process running.",
	directory.HostDrain: "The machine gets no new tasks. Stop its process once it is shown as drained.",
}

func (v *visit) setHostMode() error {
	change := api.HostChange{Mode: new(directory.HostMode(v.r.PostFormValue("mode")))}
	err := v.bind(&change.HostRef)
	if err == nil {
		_, err = run(v, api.ControlHost, &change)
	}
	return v.finish(modeNotices[*change.Mode], err)
}

func (v *visit) setHostCaps() error {
	amount := func(field string) (float64, error) {
		return strconv.ParseFloat(cmp.Or(strings.TrimSpace(v.r.PostFormValue(field)), "0"), 64)
	}
	mbit, badRate := amount("mbit")
	gb, badMonth := amount("gb")
	if badRate != nil || badMonth != nil {
		return fsm.Refuse(fsm.Invalid, "A cap must be a number, or empty for none.")
	}
	caps := api.HostCaps{BudgetMbit: &mbit, MonthlyGB: &gb}
	if err := v.bind(&caps.HostRef); err != nil {
		return err
	}
	change, err := caps.Change()
	if err != nil { // it names the command's flags
		return fsm.Refuse(fsm.Invalid, "%s.", strings.NewReplacer("budget-mbit:", "The cap in Mbit/s", "monthly-gb:", "The monthly cap in GB").Replace(err.Error()))
	}
	_, err = run(v, api.ControlHost, change)
	return v.finish("The machine's caps are set.", err)
}

type capFields struct{ Mbit, GB string }

// CapsOf returns what the form for a machine's caps holds: what was typed if that was refused, or else what is set.
func (v *visit) CapsOf(m api.Host) capFields {
	if v.Failed != nil && v.Failed.action == fmt.Sprintf("/console/witnesses/%d/caps", m.ID) {
		return capFields{v.Typed("mbit"), v.Typed("gb")}
	}
	in := func(bytes int64, unit float64) string {
		if bytes == 0 {
			return ""
		}
		return strconv.FormatFloat(float64(bytes)/unit, 'f', -1, 64)
	}
	return capFields{in(m.Control.BytesPerSec, api.BytesPerMbit), in(m.Control.MonthBytesMax, api.BytesPerGB)}
}

// SpendPeriod is the time over which the sums of the witnesses' budget fade.
func (v *visit) SpendPeriod() string { return duration(storage.DayIntervals * v.Rules.IntervalMs) }
