package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/longtest"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// stopping is one node of a stage. It stops before one of its calls to the cluster while something else happens.
type stopping struct {
	api.Cluster
	stage *stage
	mu    sync.Mutex
	// before is how many calls go first. meanwhile returns whether the node lives on.
	before        int
	meanwhile     func() (resumes bool)
	stopped, dead bool
}

func (n *stopping) step(call func() ([]byte, error)) ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.before--; n.before == -1 && n.meanwhile != nil {
		n.stopped, n.dead = true, !n.meanwhile()
	}
	if n.dead {
		return nil, fsm.ErrUnavailable
	}
	return call()
}

func (n *stopping) Propose(group fsm.Group, command []byte) ([]byte, error) {
	return n.step(func() ([]byte, error) {
		switch {
		case slices.Contains(n.stage.down, group):
			return nil, fsm.ErrUnavailable
		case group == fsm.Roster:
			return n.stage.roster.Apply(fsm.Stamp{AtMs: n.stage.Engine.NowMs()}, command, true), nil
		}
		return n.Cluster.Propose(group, command)
	})
}

func (n *stopping) Query(group fsm.Group, query []byte) ([]byte, error) {
	return n.step(func() ([]byte, error) {
		switch {
		case slices.Contains(n.stage.down, group):
			return nil, fsm.ErrUnavailable
		case group == fsm.Roster:
			return n.stage.roster.Query(query), nil
		}
		return n.Cluster.Query(group, query)
	})
}

func (n *stopping) Barrier(group fsm.Group) error {
	_, err := n.step(func() ([]byte, error) {
		if group == fsm.Roster && !slices.Contains(n.stage.down, group) {
			return nil, nil
		}
		return nil, n.Cluster.Barrier(group)
	})
	return err
}

// stage is a cluster with something for every write to change, and a roster of five nodes.
type stage struct {
	site
	roster *roster.StateMachine
	down   []fsm.Group
	// sound is a node that never stops.
	sound   *api.Service
	handler http.Handler
	// founding is the directory as it was set up.
	founding []byte
}

func newStage(t *testing.T) *stage {
	s := &stage{site: start(t), roster: roster.New()}
	var nodes []roster.Node
	for id := roster.NodeID(1); id <= 5; id++ {
		nodes = append(nodes, roster.Node{ID: id, Addr: fmt.Sprintf("node-%d:7003", id)})
	}
	plan, err := roster.NewPlan(nodes, roster.VotersMin, backtest.Layout)
	if err != nil {
		t.Fatal(err)
	}
	plan.Nodes[4].Draining = true
	if err := s.roster.Restore(codec.Encode(plan)); err != nil {
		t.Fatal(err)
	}
	s.sound = s.serviceOn(&stopping{})
	s.handler = s.sound.Server(http.NotFoundHandler()).Handler
	s.makeSuspect(2)
	s.announce(model.Announce{Member: 1, Event: model.EventStarted})
	for _, w := range []write{
		{"POST /v1/witness-machines", `{"name":"first"}`}, {"PUT /v1/front-ends/old", ""},
		{"PUT /v1/tokens/old", `{"scopes":["read"]}`}, {"PUT /v1/staff/old", `{"role":"viewer"}`},
	} {
		if got := w.sendTo(s.handler); got.status != http.StatusOK {
			t.Fatal(got)
		}
	}
	s.setUpTools()
	s.sendAll([]write{{"POST /v1/bans", `{"target":"25","reason":"r"}`}, {"POST /v1/members/2/notes", `{"text":"old"}`}})
	s.sendAll([]write{{"POST /v1/held/preview", `{"standing":"suspect"}`}}) // which its release needs
	s.founding = s.Engine.Directory().Snapshot(nil)
	return s
}

func (s *stage) serviceOn(node *stopping) *api.Service {
	config := s.Service.Config
	node.Cluster, node.stage, config.Cluster = config.Cluster, s, node
	return api.New(config)
}

type write struct{ route, body string }

type answer struct {
	status int
	body   string
}

// sendTo makes one attempt. All attempts at a write have one key.
func (w write) sendTo(node http.Handler) answer {
	method, path, _ := strings.Cut(w.route, " ")
	request := httptest.NewRequest(method, path, strings.NewReader(w.body))
	request.Header.Set("Authorization", "Bearer "+apitest.Token)
	request.Header.Set(client.IdempotencyHeader, "one key, used for every request")
	reply := httptest.NewRecorder()
	node.ServeHTTP(reply, request)
	return answer{reply.Code, reply.Body.String()}
}

// issued is what all attempts must be told alike.
var issued = regexp.MustCompile(`^\{("id":\d+,)?"name":"\w+","token":"[^"]+"`)

func (a answer) outcome() string { return fmt.Sprint(a.status, issued.FindString(a.body)) }

func (s *stage) sendAll(writes []write) {
	s.Helper()
	for _, w := range writes {
		if w == peerJoins {
			s.announce(model.Announce{Member: 2, Event: model.EventStarted})
		} else if got := w.sendTo(s.handler); got.status != http.StatusOK {
			s.Fatalf("%s: %+v", w.route, got)
		}
	}
}

// peerJoins stands for an announce.
var peerJoins = write{route: "an announce"}

// state is all that a site or its staff can see, with the audit log in no order.
func (s *stage) state() string {
	lines := []string{fmt.Sprint(s.roster.Plan().Nodes, s.roster.Plan().Voters()), fmt.Sprint(s.Engine.Directory().Knows(model.InfoHash{0xbb}))}
	for _, path := range []string{
		"members/1", "members/2", "members/3", "members/2/entries", "torrents/" + hash.String(), "torrents/" + hash.String() + "/peers",
		"policy", "freeleech-tokens", "audit-orders", "witness-machines", "tokens", "staff", "webhooks", "bans", "front-ends", "wording", "members/2/notes",
	} {
		lines = append(lines, write{route: "GET /v1/" + path}.sendTo(s.handler).body)
	}
	lines = append(lines, fmt.Sprint(readStage[api.Evidence](s, "members/1/evidence").Addresses, readStage[api.Evidence](s, "members/2/evidence").Addresses))
	lines = append(lines, fmt.Sprint(s.Engine.Directory().Credentials(directory.HolderOperator)))
	var logged []string
	for _, entry := range readStage[directory.LogPage](s, "audit-log").Entries {
		logged = append(logged, entry.Action+" "+entry.Target)
	}
	slices.Sort(logged)
	return strings.Join(append(lines, logged...), "\n")
}

// readStage needs no socket, whose dial would time out if the race detector stopped the process for seconds.
func readStage[T any](s *stage, path string) (reply T) {
	s.Helper()
	got := write{route: "GET /v1/" + path}.sendTo(s.handler)
	if err := json.Unmarshal([]byte(got.body), &reply); err != nil || got.status != http.StatusOK {
		s.Fatalf("%s: %+v (%v)", path, got, err)
	}
	return reply
}

// race is a write, and later ones that it would undo.
type race struct {
	first write
	later []write
	// inParts is for a write that a dead node may leave half made, until it is sent again.
	inParts bool
}

func races() map[string]race {
	torrent, token := "/v1/torrents/"+hash.String(), "/v1/members/1/freeleech/"+hash.String()
	tokens := func(more string) write {
		return write{"POST /v1/freeleech-tokens", fmt.Sprintf(`{"tokens":[{"member":1,"info_hash":"%s"%s}]}`, hash, more)}
	}
	account := func(name string, balance int) write {
		return write{"POST /v1/import", fmt.Sprintf(`{"type":"member","id":3,"passkey":"%032d","name":%q}`+"\n"+`{"type":"balance","member":3,"uploaded":%d,"downloaded":0}`, 3, name, balance)}
	}
	swarm := write{"POST /v1/import", fmt.Sprintf(`{"type":"torrent","info_hash":"%s","info_hash_v2":"bb%038d","size":9,"piece_length":9,"snatches":700,"name":"old"}`+"\n"+
		`{"type":"peer","member":1,"info_hash":"%[1]s","peer_id":"%040[2]d","ip":"192.0.2.9","port":9,"uploaded":0,"downloaded":0,"left":0}`, hash, 0)}
	deletion, upload := write{"DELETE " + torrent, ""}, write{"PUT " + torrent, torrentFile}
	ban, pardon := write{"POST /v1/members/2/ban", `{"reason":"r","on_judgment":true}`}, write{"POST /v1/members/2/pardon", `{"reason":"r"}`}
	drain, admit := write{"POST /v1/cluster/nodes/4/drain", ""}, write{"PUT /v1/cluster/nodes/4", `{"peer_addr":"a:1"}`}
	word, noWord := write{"PUT /v1/members/1/addresses/192.0.2.1", ""}, write{"DELETE /v1/members/1/addresses/192.0.2.1", ""}
	words := write{"POST /v1/member-addresses", `{"addresses":[{"member":1,"ip":"192.0.2.1"},{"member":2,"ip":"192.0.2.2"}]}`}
	hidden := fmt.Sprintf(`{"reason":"r","torrents":["%s"]}`, hash)
	pair := func(route, first, later string) race {
		return race{first: write{route, first}, later: []write{{route, later}}}
	}
	undone := func(first write, later ...write) race { return race{first: first, later: later} }
	return withToolRaces(map[string]race{
		"a member":              pair("PATCH /v1/members/1", `{"name":"old","disabled":true}`, `{"name":"","disabled":false}`),
		"a torrent":             pair("PATCH "+torrent, `{"name":"old","freeleech":true}`, `{"name":"new","freeleech":false}`),
		"a setting":             pair("PATCH /v1/settings", `{"transfer_feed":true}`, `{"transfer_feed":false}`),
		"the policy":            pair("PATCH /v1/policy", `{"automatic_bans":true,"compact_history":true}`, `{"automatic_bans":false}`),
		"the pause switch":      pair("PUT /v1/convictions", `{"paused":true}`, `{"paused":false}`),
		"an audit":              pair("POST /v1/members/1/audit", `{}`, `{"duration_ms":9000000}`),
		"a watch":               pair("POST "+torrent+"/watch", `{}`, `{"witnesses":5}`),
		"a site's token":        pair("PUT /v1/tokens/new", `{"scopes":["read"]}`, `{"scopes":["feed"]}`),
		"a staff account":       pair("PUT /v1/staff/new", `{"role":"admin"}`, `{"role":"viewer"}`),
		"a node's address":      pair(admit.route, admit.body, `{"peer_addr":"b:2"}`),
		"a front-end node":      undone(write{"PUT /v1/front-ends/old", ""}, write{"DELETE /v1/front-ends/old", ""}),
		"a front-end's end":     undone(write{"DELETE /v1/front-ends/old", ""}, write{"PUT /v1/front-ends/old", ""}),
		"a token's end":         undone(write{"DELETE /v1/tokens/old", ""}, write{"PUT /v1/tokens/old", `{"scopes":["feed"]}`}),
		"an account's end":      undone(write{"DELETE /v1/staff/old", ""}, write{"PUT /v1/staff/old", `{"role":"admin"}`}),
		"a freeleech token":     undone(write{"PUT " + token, ""}, write{"DELETE " + token, ""}),
		"its removal":           undone(write{"DELETE " + token, ""}, write{"PUT " + token, ""}),
		"a list of tokens":      undone(tokens(""), tokens(`,"remove":true`)),
		"a file":                undone(write{upload.route + "?keep_deleted=true", torrentFile}, deletion),
		"a deletion":            undone(deletion, upload, peerJoins),
		"a lost stop":           undone(write{"POST /v1/ended-peers", fmt.Sprintf(`{"peers":[{"member":1,"info_hash":"%s","peer_id":"%040d"}]}`, hash, 0)}, peerJoins),
		"an erasure":            undone(write{"DELETE /v1/members/1", ""}, write{"PATCH /v1/members/2", `{"name":"b"}`}),
		"a balance":             {account("old", 1), []write{account("new", 777)}, true},
		"a balance, erased":     {write{"POST /v1/import", `{"type":"balance","member":1,"uploaded":5,"downloaded":5}`}, []write{{"DELETE /v1/members/1", ""}}, true},
		"a swarm, deleted":      {swarm, []write{deletion, upload}, true},
		"a swarm, erased":       {swarm, []write{{"DELETE /v1/members/1", ""}}, true},
		"an address":            undone(word, noWord),
		"an address, erased":    undone(word, write{"DELETE /v1/members/1", ""}),
		"its withdrawal":        undone(noWord, word),
		"all addresses":         undone(write{"DELETE /v1/members/1/addresses", ""}, word),
		"a list of addresses":   {words, []write{noWord, {"DELETE /v1/members/2/addresses", ""}}, true},
		"a trace":               pair("PATCH /v1/members/1/announces", `{"traced":true}`, `{"traced":false}`),
		"a banned range":        pair("POST /v1/bans", `{"target":"192.0.2.0/24","reason":"r"}`, `{"target":"99","reason":"r"}`),
		"a lifted ban":          undone(write{"DELETE /v1/bans/1", ""}, write{"POST /v1/bans", `{"target":"99","reason":"r"}`}),
		"the wording":           pair("PATCH /v1/wording", `{"banned":"old"}`, `{"banned":"new"}`),
		"a case's owner":        pair("PUT /v1/cases/2/owner", `{"owner":"operator"}`, `{"owner":""}`),
		"a note":                undone(write{"POST /v1/members/2/notes", `{"text":"new"}`}, write{"DELETE /v1/members/2/notes/1", ""}),
		"a note's removal":      undone(write{"DELETE /v1/members/2/notes/1", ""}, write{"POST /v1/members/2/notes", `{"text":"new"}`}),
		"a ban without a case":  undone(write{"POST /v1/members/1/ban", `{"reason":"r","without_case":true}`}, write{"POST /v1/members/1/pardon", pardon.body}),
		"a pardon":              undone(write{"POST /v1/members/1/pardon", pardon.body}, ban),
		"a ban":                 undone(ban, pardon),
		"a dismissal":           undone(write{"POST /v1/members/2/dismiss", pardon.body}, pardon),
		"a refused charge":      undone(write{"POST /v1/members/1/hidden-downloads/charge", hidden}, pardon),
		"a refused dismissal":   undone(write{"POST /v1/members/1/hidden-downloads/dismiss", hidden}, pardon),
		"a refused ban":         undone(write{"POST /v1/members/1/ban", ban.body}, pardon),
		"a refused change":      undone(write{"PATCH /v1/members/3", `{"disabled":true}`}, account("new", 1)),
		"a machine":             undone(write{"POST /v1/witness-machines", `{"name":"second"}`}, write{"POST /v1/witness-machines/1/token", ""}),
		"a machine's token":     undone(write{"POST /v1/witness-machines/1/token", ""}, write{"POST /v1/witness-machines/1/retirement", ""}),
		"a retirement":          undone(write{"POST /v1/witness-machines/1/retirement", ""}, write{"POST /v1/witness-machines/1/revocation", pardon.body}),
		"a machine's pause":     pair("PATCH /v1/witness-machines/1", `{"mode":"pause"}`, `{"mode":"run"}`),
		"a revocation":          undone(write{"POST /v1/witness-machines/1/revocation", pardon.body}, write{"POST /v1/witness-machines", `{"name":"next"}`}),
		"a drain":               undone(drain, admit),
		"the end of a drain":    undone(admit, drain),
		"a zone":                undone(write{admit.route, `{"peer_addr":"a:1","zone":"A"}`}, write{admit.route, `{"peer_addr":"a:1","zone":"B"}`}),
		"five replicas":         undone(write{"PUT /v1/cluster/replicas", `{"replicas":5}`}, write{"PUT /v1/cluster/replicas", `{"replicas":3}`}),
		"a split":               undone(write{"PUT /v1/cluster/torrent-shards", `{"torrent_shards":8}`}, write{"PUT /v1/cluster/torrent-shards", `{"torrent_shards":16}`}),
		"a removal":             undone(write{"DELETE /v1/cluster/nodes/5", ""}, admit),
		"a removal, in service": undone(write{"DELETE /v1/cluster/nodes/4", ""}, drain),
	})
}

// ending is how a serial run ends.
type ending struct{ outcome, state string }

func serially(t *testing.T, before []write, first write, after []write) ending {
	s := newStage(t)
	s.sendAll(before)
	outcome := first.sendTo(s.handler).outcome()
	s.sendAll(after)
	return ending{outcome, s.state()}
}

func (s *stage) wantState(when, want string) {
	s.Helper()
	got := strings.Split(s.state(), "\n")
	for i, line := range strings.Split(want, "\n") {
		if i >= len(got) || got[i] != line {
			s.Fatalf("%s: the state has\n%v\nand not\n%s", when, got[min(i, len(got)-1)], line)
		}
	}
	if len(got) != strings.Count(want, "\n")+1 {
		s.Fatalf("%s: the audit log also has %q", when, got[len(got)-1])
	}
}

// atEveryStep sends a write to a node that stops before its first call, then one that stops before its second, and so on.
func atEveryStep(t *testing.T, w write, meanwhile func(*stage, string) (resumes bool), afterwards func(*stage, string, answer)) {
	for before := 0; ; before++ {
		s, when := newStage(t), fmt.Sprintf("stopped after %d calls", before)
		node := &stopping{before: before, meanwhile: func() bool { return meanwhile(s, when) }}
		got := w.sendTo(s.serviceOn(node).Server(http.NotFoundHandler()).Handler)
		if !node.stopped {
			return
		}
		afterwards(s, when, got)
	}
}

func TestAStoppedWriteIsCompletedByItsRetryAndThenChangesNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, r := range races() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			alone, first := serially(t, nil, r.first, nil), serially(t, nil, r.first, r.later)
			var retry, stateAfterIt string
			atEveryStep(t, r.first, func(s *stage, _ string) bool {
				retry, stateAfterIt = r.first.sendTo(s.handler).outcome(), s.state()
				s.sendAll(r.later)
				return true
			}, func(s *stage, when string, resumed answer) {
				if late := r.first.sendTo(s.handler); retry != alone.outcome || resumed.outcome() != retry || late.outcome() != retry {
					t.Fatalf("%s: want %s, and got %s, %+v and %+v", when, alone.outcome, retry, resumed, late)
				}
				if stateAfterIt != alone.state {
					t.Fatalf("%s: the retry left\n%s\nand not\n%s", when, stateAfterIt, alone.state)
				}
				s.wantState(when, first.state)
			})
		})
	}
}

func TestAnOvertakenWriteUndoesNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, r := range races() {
		for _, resumes := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/resumes=%v", name, resumes), func(t *testing.T) {
				t.Parallel()
				first, last, lost := serially(t, nil, r.first, r.later), serially(t, r.later, r.first, nil), serially(t, r.later, write{route: "GET /healthz"}, nil)
				var begun bool
				atEveryStep(t, r.first, func(s *stage, _ string) bool {
					begun = !slices.Equal(s.Engine.Directory().Snapshot(nil), s.founding)
					s.sendAll(r.later)
					return resumes
				}, func(s *stage, when string, resumed answer) {
					retry := r.first.sendTo(s.handler)
					switch got := (ending{retry.outcome(), s.state()}); {
					case resumes && resumed.outcome() != got.outcome:
						t.Fatalf("%s: one attempt got %+v, and the next %+v", when, resumed, retry)
					case got == last && !begun:
					case retry.status == http.StatusConflict:
						s.wantState(when, lost.state)
					case got.outcome != first.outcome && got != last:
						t.Fatalf("%s: got %+v", when, retry)
					default:
						s.wantState(when, first.state)
					}
				})
			})
		}
	}
}

func TestAWriteWhoseNodeDiesIsMadeAndLoggedOrNeither(t *testing.T) {
	for name, r := range races() {
		if r.inParts {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			made, untouched := serially(t, nil, r.first, nil), newStage(t).state()
			atEveryStep(t, r.first, func(*stage, string) bool { return false }, func(s *stage, when string, _ answer) {
				if err := s.sound.Round(); err != nil {
					t.Fatal(err)
				}
				for _, shard := range backtest.Layout.TorrentGroups() {
					if err := pipeline.Unlist(s.Engine.Caller(), s.Engine.Directory(), shard, new(model.UnlistingNumber)); err != nil {
						t.Fatal(err)
					}
				}
				if got := s.state(); got != untouched && got != made.state {
					t.Fatalf("%s: the state is\n%s\nand neither\n%s\nnor\n%s", when, got, untouched, made.state)
				}
			})
		})
	}
}

func TestEveryWritingRouteIsRaced(t *testing.T) {
	var document struct{ Paths map[string]map[string]any }
	if err := json.Unmarshal([]byte(write{route: "GET /openapi.json"}.sendTo(newStage(t).handler).body), &document); err != nil {
		t.Fatal(err)
	}
	raced := []string{"POST " + api.ReleaseHeld.Path} // by TestAReleaseThatStopsAtAnyStepPaysOnce, since its body comes from a preview
	for _, r := range races() {
		route, _, _ := strings.Cut(r.first.route, "?")
		raced = append(raced, route)
	}
	for path, methods := range document.Paths {
		for method := range methods {
			route := regexp.MustCompile("^" + strings.ToUpper(method) + " " + regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, `[\w.]+`) + "$")
			// Witnesses number their writes, and a vouch, a metric or a bridge's note is one node's own. A dry run writes nothing.
			own := path == api.Vouch.Path || path == api.ConfirmBackup.Path || path == api.NoteBridge.Path || slices.Contains([]string{api.PreviewImport.Path, api.TryPolicy.Path, api.PreviewRelease.Path}, path)
			if method != "get" && !strings.HasPrefix(path, "/v1/witness/") && !own && !slices.ContainsFunc(raced, route.MatchString) {
				t.Errorf("%s %s is in no race", method, path)
			}
		}
	}
}

func TestAWriteFailsForAsLongAsItsGroupIsDown(t *testing.T) {
	for name, group := range map[string]fsm.Group{
		"a drain": fsm.Roster, "a removal": fsm.Roster, "a node's address": fsm.Roster, "a ban": backtest.Layout.MemberGroup(2),
		"a balance": backtest.Layout.MemberGroup(3), "a deletion": backtest.Layout.TorrentGroup(hash), "an erasure": backtest.Layout.TorrentGroup(hash),
	} {
		s, r := newStage(t), races()[name]
		before := s.state()
		s.down = []fsm.Group{group}
		for range 2 {
			if got := r.first.sendTo(s.handler); got.status != http.StatusServiceUnavailable {
				t.Errorf("%s: got %+v", name, got)
			}
		}
		if s.down = nil; group == fsm.Roster || name == "a ban" {
			s.wantState(name, before)
		}
		s.sendAll([]write{r.first})
		s.wantState(name, serially(t, nil, r.first, nil).state)
	}
}
