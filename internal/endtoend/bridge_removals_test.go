//go:build debian

package endtoend_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// approve runs the operator's command.
func (b *bridged) approve(args ...string) (string, error) {
	output, err := exec.CommandContext(b.t.Context(), localtest.Binary(b.t), append([]string{"bridge", "approve", "--database", b.dsn}, args...)...).CombinedOutput()
	return string(output), err
}

func (b *bridged) requireCount(path, part string, want int) {
	b.t.Helper()
	list, err := b.api.Do(b.t.Context(), "GET", path, "", nil)
	if got := strings.Count(string(list), part); got != want || err != nil {
		b.t.Fatalf("%s has %s %d times, want %d (%v)", path, part, got, want, err)
	}
}

func TestATableThatIsBeingLoadedAgainRemovesNothing(t *testing.T) {
	t.Parallel()
	const rows = 150
	for table, want := range map[string]struct{ kind, path, part string }{
		"torrents":         {"torrents", "/v1/torrents", `"deleted":true`},
		"groups":           {"members", "/v1/members", `"disabled":true`},
		"freeleech_tokens": {"tokens", "/v1/freeleech-tokens", `"tokens":[]`},
	} {
		t.Run(table, func(t *testing.T) {
			t.Parallel()
			b := newSmallSite(t, unit3dSite, rows)
			b.exec("INSERT INTO freeleech_tokens SELECT id, id FROM users")
			bridge := b.moveIn()
			b.download(1, 1, 0)
			b.await("SELECT COUNT(*) FROM history", "1")
			b.exec("CREATE TABLE saved LIKE `%[1]s`; INSERT INTO saved SELECT * FROM `%[1]s`; SET foreign_key_checks = 0; DELETE FROM `%[1]s`", table)
			bridge.awaitLog(fmt.Sprintf("lanternhold bridge approve %s %d", want.kind, rows))
			b.download(1, 1, 1000)
			b.await("SELECT COUNT(*) FROM lanternhold_given", "1")
			b.requireCount(want.path, want.part, 0)
			b.exec("INSERT INTO `%s` SELECT * FROM saved", table)
			b.await("SELECT COUNT(*) FROM lanternhold_approvals", "0")
			b.await("SELECT actual_downloaded FROM history", "1000")
			b.requireCount(want.path, want.part, 0)
		})
	}
}

func TestALargeRemovalWaitsForTheOperatorAndTheRestGoesOn(t *testing.T) {
	t.Parallel()
	const disabled = `"disabled":true`
	b := newSmallSite(t, gazelleSite, 400)
	bridge := b.moveIn()
	b.exec("UPDATE users_main SET Enabled = '2' WHERE ID <= 100")
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 100)

	b.exec("UPDATE users_main SET Enabled = '2' WHERE ID <= 250; DELETE FROM torrents WHERE ID = 1")
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 100)
	b.requireCount("/v1/torrents", `"deleted":true`, 1)
	if list, err := b.approve(); err != nil || !strings.Contains(list, "lanternhold bridge approve members 150") {
		t.Errorf("the list is %q (%v)", list, err)
	}
	for _, wrong := range [][]string{{"members"}, {"members", "20"}, {"torrents", "150"}} {
		if output, err := b.approve(wrong...); err == nil {
			t.Errorf("approve %v: %s", wrong, output)
		}
	}
	bridge.kill()
	b.startBridge()
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 100)
	_, err := b.approve("members", "150")
	must(t, err)
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 250)

	b.exec("UPDATE users_main SET Enabled = '2' WHERE ID <= 400") // an approval serves once
	b.awaitPass()
	b.requireCount("/v1/members", disabled, 250)
}
