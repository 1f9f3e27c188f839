package upkeep

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

func TestTheStatusNamesAStepWhileItHasFailedForAMinute(t *testing.T) {
	_, damage := fsm.OpenReply(fsm.AppendError(nil, errors.New("batch 7 is missing")))
	_, away := fsm.OpenReply(fsm.AppendError(nil, fsm.ErrNoLeader))
	for name, c := range map[string]struct {
		step         func() error
		says         string
		loggedAtOnce bool
	}{
		"a machine's error": {func() error { return damage }, "batch 7 is missing", true},
		"a panic":           {func() error { panic("no such row") }, "no such row", true},
		"unavailability":    {func() error { return away }, "has no leader", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			node := Memory{Steps: Steps{Logger: slog.New(slog.NewTextHandler(&log, nil))}}
			named := func() bool {
				warnings := strings.Join(node.AskAll().Overview(0, time.Now().UnixMilli()).Warnings, " ")
				return strings.Contains(warnings, c.says) && strings.Contains(warnings, "directory") && strings.Contains(warnings, "deliver")
			}
			try := func(step func() error, seconds int) {
				for range seconds {
					time.Sleep(time.Second)
					_ = node.Steps.Run(fsm.Directory, "deliver", step) // the status has it
				}
			}
			if try(c.step, 60); named() || strings.Count(log.String(), "\n") != map[bool]int{true: 1}[c.loggedAtOnce] {
				t.Errorf("%s: within a minute it is named: %t, and the log has %q", name, named(), &log)
			}
			if try(c.step, 1); !named() || !strings.Contains(log.String(), c.says) {
				t.Errorf("%s: after a minute it is named: %t, and the log has %q", name, named(), &log)
			}
			if try(func() error { return nil }, 1); named() {
				t.Errorf("%s is named after a success", name)
			}
			try(c.step, 61)
			if time.Sleep(61 * time.Second); named() {
				t.Errorf("%s is named though it is no longer tried", name)
			}
		})
	}
}
