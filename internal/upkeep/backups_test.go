package upkeep

import (
	"slices"
	"strings"
	"testing"
)

func TestABackupWithoutABaseReachesNoMoment(t *testing.T) {
	backups := Backups{Places: map[string]int64{"store": 0}}
	if got := backups.Sentences(); !slices.Equal(got, []string{"The continuous backup at store has nothing to restore yet."}) {
		t.Errorf("the status says %q", got)
	}
	if got := backups.warnings(true, 1e12); len(got) != 1 || !strings.Contains(got[0], "has no base yet") {
		t.Errorf("the status warns %q", got)
	}
}
