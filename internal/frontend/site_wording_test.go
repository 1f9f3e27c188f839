package frontend

import (
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
)

func TestAStoppedCreditIsWarnedOfOnceInEachReplyAndABanIsWorded(t *testing.T) {
	f := start(t)
	decree(f, directory.CopyStanding, directory.Standing{Member: 1, CreditStopped: true})
	if body := f.expect(announce, 200, "8:intervali"); strings.Contains(body, "warning") {
		t.Errorf("without the site's word the reply is %q", body)
	}
	decree(f, directory.ChangeWording, directory.WordingChange{CreditStopped: new("No credit"), Banned: new("See /appeal")})
	if body := f.expect(with("port=6881", "port=22"), 200, "8:intervali", "15:warning message9:No credite"); strings.Count(body, "warning") != 1 {
		t.Errorf("the reply is %q", body)
	}
	if body := f.expect(with(passkey, otherKey), 200, "8:intervali"); strings.Contains(body, "warning") {
		t.Errorf("another member gets %q", body)
	}
	decree(f, directory.CopyStanding, directory.Standing{Member: 1, Banned: true, CreditStopped: true})
	f.expect(announce, 200, "d14:failure reason11:See /appeale")
}
