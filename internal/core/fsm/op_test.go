package fsm

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// register is a machine that holds one member id, and its own Caller.
type register struct{ value model.MemberID }

var (
	set = Command(1, func(r *register, _ Stamp, v *model.MemberID) (codec.Empty, error) {
		if *v == 0 {
			return codec.Empty{}, Refuse(Conflict, "zero")
		}
		r.value = *v
		return codec.Empty{}, nil
	})
	get      = Query(1, func(r *register, _ *codec.Empty) (model.MemberID, error) { return r.value, nil })
	unlisted = Query(2, func(*register, *codec.Empty) (codec.Empty, error) { return codec.Empty{}, nil })
	table    = NewTable[*register](set, get)
)

func (r *register) Propose(_ Group, command []byte) ([]byte, error) {
	return table.Apply(r, Stamp{}, command, true), nil
}

func (r *register) Query(_ Group, query []byte) ([]byte, error) { return table.Query(r, query), nil }

func TestOperationsCarryResultsAndRefusals(t *testing.T) {
	r := new(register)
	if _, err := set.Call(r, Directory, new(model.MemberID(7))); err != nil {
		t.Fatal(err)
	}
	_, err := set.Call(r, Directory, new(model.MemberID))
	if refusal, ok := errors.AsType[*Refusal](err); !ok || *refusal != (Refusal{Conflict, "zero"}) {
		t.Errorf("refused command: %v", err)
	}
	if _, err := OpenReply(table.Apply(r, Stamp{}, []byte{1}, true)); err == nil {
		t.Error("a command without a body was accepted")
	}
	if _, err := unlisted.Call(r, Directory, nil); !errors.Is(err, ErrUnavailable) {
		t.Errorf("unknown operation: %v", err)
	}
	if got, err := get.Call(r, Directory, nil); got != 7 || err != nil {
		t.Errorf("got %d, %v", got, err)
	}
}

func TestCountedHashesSpreadOverShards(t *testing.T) {
	layout := Layout{TorrentShards: 12, MemberShards: 4}
	for _, offset := range []int{0, 8, 16} {
		torrents := map[Group]int{}
		for i := range uint32(12000) {
			var hash model.InfoHash
			binary.BigEndian.PutUint32(hash[offset:], i)
			torrents[layout.TorrentGroup(hash)]++
		}
		for _, group := range layout.TorrentGroups() {
			if n := torrents[group]; n < 850 || n > 1150 {
				t.Errorf("counter at byte %d: %v holds %d of 12000", offset, group, n)
			}
		}
	}
}

// leveled is a register with a feature level.
type leveled struct {
	level model.Level
	sets  int
}

func (l *leveled) AppliedLevel() model.Level { return l.level }

func TestACommandWaitsForItsLevelAndALaterOneIsUnsupported(t *testing.T) {
	setPolicy := Command(1, func(l *leveled, _ Stamp, _ *model.Policy) (codec.Empty, error) {
		l.sets++
		return codec.Empty{}, nil
	}).Since(model.Level2)
	table, m, policy := NewTable[*leveled](setPolicy), &leveled{level: model.Level1}, model.DefaultPolicy(1000, 1000)

	reply := table.Apply(m, Stamp{}, setPolicy.Encode(&policy), true)
	if _, err := OpenReply(reply); !errors.Is(err, ErrUnavailable) || Unsupported(reply) || m.sets != 0 {
		t.Errorf("before the switch: %d changes, error %v", m.sets, err)
	}
	m.level = model.Level2
	if _, err := OpenReply(table.Apply(m, Stamp{}, setPolicy.Encode(&policy), true)); err != nil || m.sets != 1 {
		t.Errorf("after the switch: %d changes, error %v", m.sets, err)
	}
	policy.Level = model.LevelMax + 1
	for name, command := range map[string][]byte{"a later level": setPolicy.Encode(&policy), "an unknown code": {2}} {
		if !Unsupported(table.Apply(m, Stamp{}, command, false)) || m.sets != 1 {
			t.Errorf("%s is not unsupported", name)
		}
	}
}
