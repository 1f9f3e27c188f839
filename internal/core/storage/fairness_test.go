package storage_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// The machine has not yet failed enough tasks to be flagged.
func TestOneMachinesSilenceClosesNoPort(t *testing.T) {
	t.Parallel()
	c, silences := newCommunity(t, 7), 0
	c.mute = true
	closed := c.enrol(habit{deafHours: 24}, 1)
	for range 20 {
		c.enrol(habit{}, 1)
	}
	for range 60 {
		for _, a := range c.step() {
			if a.Host == 1 {
				c.report(&a, a.Host, storage.NoAnswer) // which makes the try's own report come too late
				silences++
			}
			c.try(&a)
		}
		for _, m := range c.members[1:] {
			if port := c.account(m).Storage.Ports[0]; port.Port != 0 && !port.Connectable {
				t.Fatalf("the open port of member %d reads as closed", m.id)
			}
		}
	}
	if port := c.account(closed).Storage.Ports[0]; port.Port == 0 || port.Connectable || silences < 3 {
		t.Errorf("after %d silences of the broken machine, a closed port reads %+v", silences, port)
	}
}

func TestOpenDrawsCountAgainstAMemberOnlyOnceItHasMissedThem(t *testing.T) {
	t.Parallel()
	for _, tried := range []bool{false, true} {
		c := newCommunity(t, 7)
		c.mute = !tried
		m := c.enrol(habit{deafHours: 24}, 4)
		c.run(1)
		priors, err := ledger.Priors.Call(c, layout.MemberGroup(m.id), &ledger.MemberIDs{m.id})
		if c.must(err); priors[0].Unanswered != tried || c.account(m).Storage.Draws < 4 {
			t.Errorf("witnesses have reported: %t; the member counts as unanswered: %t, with %+v", tried, priors[0].Unanswered, c.account(m).Storage)
		}
	}
}

// A saturated only seeder takes days over a piece, while further draws queue behind that one.
func TestASeederThatIsSlowerThanItsDrawsIsVerified(t *testing.T) {
	t.Parallel()
	c := newCommunity(t, 7)
	c.mute = true
	m := c.enrol(habit{}, 1)
	var slow model.Assignment
	for c.round < 3*roundsPerDay || c.account(m).Storage.VerifiedMs == 0 {
		for _, a := range c.step() {
			if slow.Number == 0 {
				slow = a
			}
			if a.Number == slow.Number && c.round >= 3*roundsPerDay {
				c.try(&a)
			} else {
				c.report(&a, 0, storage.Busy) // so the try ends without a result
				c.try(&a)
			}
		}
		if c.round > 5*roundsPerDay {
			t.Fatal("the first draw never passed")
		}
	}
	if share := c.share(m); share < 0.95 {
		t.Errorf("after its first piece, %.1f%% of its time is verified", 100*share)
	}
}
