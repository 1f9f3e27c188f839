package main

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
)

func TestARestoreOfABackupThatHasEndedAsksWhenTheClusterWasLost(t *testing.T) {
	now := time.Now()
	earlier := now.Add(-time.Hour)
	for name, c := range map[string]struct {
		endsAt  time.Time
		command restoreCommand
		refusal string
	}{
		"it reaches the present": {endsAt: now.Add(time.Hour)},
		"it has ended":           {endsAt: earlier, refusal: "say when the cluster was lost with --lost-at"},
		"so has the cluster":     {endsAt: earlier, command: restoreCommand{LostAt: &earlier}},
		"the cluster ran on":     {endsAt: earlier, command: restoreCommand{LostAt: &now}, refusal: "too early"},
		"a moment is chosen":     {endsAt: earlier, command: restoreCommand{backupSource: backupSource{Until: &earlier}}},
	} {
		end := continuous.Mark{MomentMs: c.endsAt.UnixMilli()}
		err := c.command.checkEnd(&continuous.Reader{Head: &continuous.Head{Mark: end}, Bases: []*continuous.Base{{End: end}}})
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
