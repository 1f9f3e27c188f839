package witness_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A member that accepts a connection and says nothing of use shows that the way is open. A refusal may be a firewall's.
func TestAMachineSaysWhetherItHasHadAnyConnection(t *testing.T) {
	t.Parallel()
	for member, cutOff := range map[netip.AddrPort]bool{notAPeer(t): false, closedPort(t): true} {
		a := auditStorage(t, func(task *model.Task) { task.Kind, task.ToMs = model.AuditPossession, task.FromMs+5000 }, member)
		a.finished(a.task)
		a.stop()
		a.with(func() {
			if last := a.events[len(a.events)-1].Report; last.CutOff != cutOff {
				t.Errorf("after dialling %v it reported %+v", member, last)
			}
		})
	}
}

// closedPort is taken at another address only, so nothing else can come to listen on all of them.
func closedPort(t *testing.T) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.73.1"), notAPeer(t).Port())
}

func TestAMemberCannotMakeAQuietMachineSayThatItIsCutOff(t *testing.T) {
	t.Parallel()
	for name, member := range map[string]netip.AddrPort{"a closed port": closedPort(t), "no port": netip.MustParseAddrPort("127.0.73.1:0")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := auditStorage(t, func(task *model.Task) { task.Kind, task.ToMs = model.AuditPossession, task.FromMs+5000 }, notAPeer(t))
			a.finished(a.task)
			next, nowMs := a.task, time.Now().UnixMilli()
			next.ID, next.Member, next.Dial, next.Period = 2, 8, []netip.AddrPort{member}, model.Period{FromMs: nowMs, ToMs: nowMs + 5000}
			a.with(func() {
				next.Witness = a.offer.Witnesses[1].Name
				a.tasks = []model.Task{next}
			})
			a.finished(next)
			a.stop()
			a.with(func() {
				if last := a.events[len(a.events)-1].Report; last.CutOff || last.Hindered {
					t.Errorf("although an earlier peer still listens, it reported %+v", last)
				}
			})
		})
	}
}
