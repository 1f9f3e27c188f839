package api_test

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/fsm/fsmtest"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// rationed is a cluster of a directory alone, whose node dies after so many commands.
type rationed struct {
	api.Cluster
	directory fsm.Caller
	commands  int
}

func (*rationed) Barrier(fsm.Group) error { return nil }

func (c *rationed) Query(group fsm.Group, query []byte) ([]byte, error) {
	return c.directory.Query(group, query)
}

func (c *rationed) Propose(group fsm.Group, command []byte) ([]byte, error) {
	if c.commands--; c.commands < 0 {
		return nil, fsm.ErrUnavailable
	}
	return c.directory.Propose(group, command)
}

// A node of the earlier release takes a rename in two commands, and leaves no other trace.
func TestAtLevel2ARepeatCompletesARenameAndUndoesNone(t *testing.T) {
	route := "PATCH /v1/torrents/" + hash.String()
	for _, c := range []struct {
		commands    int
		later, want string
	}{{1, `{"freeleech":true}`, "first"}, {1, `{"name":"later"}`, "later"}, {2, `{"name":"later"}`, "later"}, {2, `{"name":""}`, ""}} {
		twins := fsmtest.New(func(archive fsm.Archive) fsm.StateMachine {
			return directory.New(model.SecondLevelPolicy(60_000, 60_000), archive)
		})
		local := twins.Leader.(*directory.Directory)
		node := func(commands int) http.Handler {
			return handlerOf(api.New(api.Config{
				Cluster: &rationed{directory: twins, commands: commands}, Directory: local, OperatorToken: apitest.Token, Logger: slog.New(slog.DiscardHandler),
			}))
		}
		sound, first := node(100), write{route, `{"name":"first"}`}
		write{"POST /v1/import", torrentLineWith(`,"name":"before"`)}.sendTo(sound)
		first.sendTo(node(c.commands))
		write{route, c.later}.sendTo(sound)
		if got := first.sendTo(sound); got.status != http.StatusOK || local.TorrentName(hash) != c.want {
			t.Errorf("after %d commands and %s: %+v", c.commands, c.later, got)
		}
	}
}
