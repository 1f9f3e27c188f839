package backup

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// electing is a cluster in which the first of each kind of call to each group meets an election.
type electing struct {
	*busy
	met sync.Map
}

func (e *electing) election(call string, group fsm.Group) error {
	if _, met := e.met.LoadOrStore(fmt.Sprint(call, group), true); met {
		return nil
	}
	return fmt.Errorf("%w: %v has no leader", fsm.ErrUnavailable, group)
}

// Propose applies the command all the same, so that it is applied twice.
func (e *electing) Propose(group fsm.Group, command []byte) ([]byte, error) {
	reply, _ := e.busy.Propose(group, command)
	return reply, e.election(string(command), group)
}

func (e *electing) Query(group fsm.Group, query []byte) ([]byte, error) {
	reply, _ := e.busy.Query(group, query)
	return reply, e.election("query", group)
}

func (e *electing) State(group fsm.Group, w io.Writer) (fsm.Stamp, error) {
	if err := e.election("state", group); err != nil {
		_, _ = w.Write([]byte("the start of a state"))
		return fsm.Stamp{}, err
	}
	return e.busy.State(group, w)
}

func (e *electing) History(group fsm.Group, through uint64, w io.Writer) error {
	if err := e.election("history", group); err != nil {
		return err
	}
	return e.busy.History(group, through, w)
}

func (e *electing) StateAndHistory(group fsm.Group, state, history io.Writer) (fsm.Stamp, error) {
	if err := e.election("both", group); err != nil {
		return fsm.Stamp{}, err
	}
	return e.busy.StateAndHistory(group, state, history)
}

func TestABackupRidesThroughAnElectionAtEveryStep(t *testing.T) {
	t.Parallel()
	b := newBusy(t, 1)
	var out bytes.Buffer
	must(t, Take(&electing{busy: b}, &out))
	if got := restoredClaims(t, out.Bytes()); got != b.copied {
		t.Errorf("the ledgers hold\n%v, and the torrent shards had counted\n%v", got, b.copied)
	}
}

func TestABackupIsDatedByTheLogsAndNotByItsNodesClock(t *testing.T) {
	b := newBusy(t, 1)
	beganMs := b.last.AtMs
	file, err := open(t, b.take())
	if must(t, err); file.MomentMs() > b.last.AtMs || file.MomentMs() < beganMs-holdMs {
		t.Errorf("it began at %d, and is dated %d", beganMs, file.MomentMs())
	}
}
