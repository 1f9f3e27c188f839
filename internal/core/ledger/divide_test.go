package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A restore into more member shards copies a new field to every part, which is wrong for anything that is kept by member or added
// up over the shards. So decide what Divide does with it, and list it here.
var fieldsWhenDivided = map[string]string{
	"divided by member":        "inbox accounts unpinned passkeyUse holds free ahead draws concerns unbans endedCases unfinished repricings oldHolds heldLately",
	"forgotten":                "releases",
	"left to the first part":   "tallies verdicts convictions",
	"right in each part as is": "policies cursors feed sweep rounds decisions decided balanced served pairs dividedFrom aheadWait beforeRestore billsAfterMs unended pause",
}

func TestDivideAccountsForEveryField(t *testing.T) {
	listed := strings.Fields(strings.Join(slices.Collect(maps.Values(fieldsWhenDivided)), " "))
	for field := range reflect.TypeFor[state]().Fields() {
		if !slices.Contains(listed, field.Name) {
			t.Errorf("fieldsWhenDivided does not say what Divide does with state.%s", field.Name)
		}
	}
}

func TestDivideKnowsEveryKindOfRow(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	s, kinds := New(fsm.NewGroup(fsm.KindMember, 0), fsm.Layout{MemberShards: 1}, model.Policy{}, nil), 0
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`(\w+Prefix) *= '(.)'`).FindAllSubmatch(source, -1) {
			kinds++
			if err := s.KeepRow(bytes.Repeat(match[2], 64), nil, new(fsm.MemoryArchive)); strings.Contains(fmt.Sprint(err), "cannot be divided") {
				t.Errorf("KeepRow does not know %s", match[1])
			}
		}
	}
	if kinds == 0 {
		t.Error("no prefix was found")
	}
}
