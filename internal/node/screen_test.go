package node

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// fixedScreener answers every query alike, and acknowledges every command.
type fixedScreener struct {
	admission     model.Admission
	reply         []byte
	err           error
	asked, logged int
}

func (s *fixedScreener) Admission(fsm.Group) model.Admission { return s.admission }

func (s *fixedScreener) Screen(_ fsm.Group, _ []byte, done func([]byte, error)) {
	s.asked++
	done(s.reply, s.err)
}

func (s *fixedScreener) SubmitBy(_ fsm.Group, _ []byte, _ time.Time, done func([]byte, error)) {
	s.logged++
	done([]byte{fsm.ReplyOK}, nil)
}

func TestOnlyAStartThatWouldBeRefusedStaysOutOfTheLog(t *testing.T) {
	const short = model.AdmitKnownMembers
	noMemory, unknownQuery := fsm.AppendError(nil, fsm.ErrNoMemory), fsm.NewTable[int]().Query(0, []byte{1})
	for name, test := range map[string]struct {
		cluster   fixedScreener
		event     model.Event
		wantAsked int
		want      error
	}{
		"enough memory":      {fixedScreener{reply: noMemory}, model.EventStarted, 0, nil},
		"no start":           {fixedScreener{admission: short, reply: noMemory}, model.EventNone, 0, nil},
		"a newcomer":         {fixedScreener{admission: short, reply: noMemory}, model.EventStarted, 1, fsm.ErrNoMemory},
		"a known client":     {fixedScreener{admission: short, reply: []byte{fsm.ReplyOK}}, model.EventStarted, 1, nil},
		"an earlier release": {fixedScreener{admission: short, reply: unknownQuery}, model.EventStarted, 1, nil},
		"a query that fails": {fixedScreener{admission: short, err: fsm.ErrUnavailable}, model.EventStarted, 1, nil},
	} {
		var got []error
		command := torrent.AppendAnnounce(nil, &model.Announce{Member: 1, Event: test.event, Admission: test.cluster.admission})
		submitScreened(&test.cluster, 0, command, time.Time{}, func(reply []byte, err error) {
			if err == nil {
				_, err = fsm.OpenReply(reply)
			}
			got = append(got, err)
		})
		if c := &test.cluster; len(got) != 1 || !errors.Is(got[0], test.want) || c.asked != test.wantAsked || (c.logged == 1) != (test.want == nil) {
			t.Errorf("%s: %v, after %d queries and %d commands", name, got, c.asked, c.logged)
		}
	}
}
