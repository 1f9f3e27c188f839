package api_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/api/webhook"
	"github.com/lanternhold/lanternhold/internal/cluster/overview"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

// receiver checks each delivery's signature.
type receiver struct {
	site
	name   string
	status atomic.Int32
	bodies chan []byte
}

func (s site) receive(format string) *receiver {
	r := &receiver{site: s, name: format, bodies: make(chan []byte, 100)}
	r.status.Store(http.StatusNoContent)
	server := httptest.NewUnstartedServer(nil)
	secret := call(s, api.PutWebhook, api.NewWebhook{NameRef: api.NameRef{Name: format}, URL: fmt.Sprint("http://", server.Listener.Addr(), "/private"), Format: format}).Secret
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		key, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(request.Header.Get("Webhook-Id") + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
		if request.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
			s.Errorf("%s has a wrong signature", body)
		}
		r.bodies <- body
		w.Header().Set("Location", "/elsewhere")
		w.WriteHeader(int(r.status.Load()))
	})
	server.Start()
	s.Cleanup(server.Close)
	return r
}

// next runs a round, and returns what is then delivered.
func (r *receiver) next() (bodies []string) {
	r.Helper()
	if err := r.Service.Round(); err != nil {
		r.Fatal(err)
	}
	if err := r.Service.DeliverWebhook(r.Context(), r.name); (err == nil) != (r.status.Load() == http.StatusNoContent) {
		r.Fatalf("delivery: %v", err)
	}
	for len(r.bodies) > 0 {
		bodies = append(bodies, string(<-r.bodies))
	}
	return bodies
}

func (r *receiver) expect(want string) (ids []string) {
	r.Helper()
	var got []string
	for _, body := range r.next() {
		var event webhook.Event
		if err := json.Unmarshal([]byte(body), &event); err != nil {
			r.Fatal(err)
		}
		got, ids = append(got, fmt.Sprint(event.Event, ":", event.Member)), append(ids, event.ID)
	}
	if strings.Join(got, " ") != want {
		r.Fatalf("got %q, want %q", got, want)
	}
	return ids
}

func TestAWebhookHearsOfEachEventUntilItHasAnswered(t *testing.T) {
	s := start(t)
	r := s.receive("json")
	r.expect("")
	s.ClaimUnbacked(t, 2, 10)
	var first string
	for _, status := range []int32{http.StatusInternalServerError, http.StatusFound} {
		r.status.Store(status)
		first = r.expect("case_opened:2")[0]
		s.want("GET /v1/webhooks", "", 200, fmt.Sprint("status ", status))
	}
	r.status.Store(http.StatusNoContent)
	s.Inflate(t, 1, true)
	if ids := r.expect("case_opened:2 case_opened:1 member_convicted:1"); ids[0] != first || ids[1] == first {
		t.Errorf("the ids are %s, after %s", ids, first)
	}
	s.Down.Store(new(backtest.Layout.MemberGroup(1)))
	r.expect("")
	s.Down.Store(nil)
	r.expect("")

	s.want("POST /v1/members/1/ban", `{"reason":"x"}`, 200, "")
	s.want("POST /v1/members/1/pardon", `{"reason":"x"}`, 200, "")
	s.want("PUT /v1/convictions", `{"paused":false}`, 200, "")
	s.want("POST /v1/webhooks/json/test", "", 200, "")
	r.expect("member_banned:1 member_pardoned:1 convictions_resumed:0 test:0")
	s.ClaimUnbacked(t, 1, 20)
	r.expect("case_opened:1")

	for offsetMs, want := range []string{"", "repair_needed:0", ""} {
		s.EditStatus.Store(new(func(status *overview.Status) {
			status.Nodes[1].BadClock, status.Nodes[1].ClockOffsetMs = true, int64(900+offsetMs)
		}))
		r.expect(want)
		s.wait(1)
	}
	s.want("GET /v1/webhooks", "", 200, `"behind":0,"failure":""`)
	for _, route := range []string{"GET /v1/webhooks", "GET /v1/audit-log"} {
		if _, reply := s.send(apitest.Token, route, ""); strings.Contains(reply, "private") || strings.Contains(reply, "whsec") {
			t.Errorf("%s shows a secret: %s", route, reply)
		}
	}
	s.want("PUT /v1/webhooks/a", `{"url":"file:///etc/passwd"}`, 400, "url")
	s.want("PUT /v1/webhooks/a", `{"url":"http://127.0.0.1:1/","format":"irc"}`, 400, "format")
	s.want("DELETE /v1/webhooks/json", "", 200, "")
	s.want("DELETE /v1/webhooks/json", "", 404, "")
}

func TestACaseThatStaffEndBeforeAnyRoundIsTold(t *testing.T) {
	s := start(t)
	r := s.receive("json")
	s.ClaimUnbacked(t, 2, 10)
	s.want("POST /v1/members/2/dismiss", `{"reason":"x"}`, 200, "")
	s.Inflate(t, 1, true)
	s.want("POST /v1/members/1/pardon", `{"reason":"x"}`, 200, "")
	r.expect("case_opened:2 case_dismissed:2 case_opened:1 member_convicted:1 member_pardoned:1")
	r.expect("")
}

func TestACaseThatTheEvidenceEndsBetweenTwoRoundsIsToldOnce(t *testing.T) {
	s := start(t)
	torrents := 3
	claim := func() {
		s.wait(1)
		torrents *= 4 // since what was backed speaks for the member
		s.ClaimUnbacked(t, 2, torrents)
		s.want("GET /v1/members/2", "", 200, `"standing":"suspect"`)
	}
	back := func() {
		held := int64(torrents) << 30
		s.Deliver(t, outbox.Usage{Member: 2}, evidence.Finding{WindowStartMs: s.Engine.NowMs(), Released: held, ReleasedWeighted: held})
		s.want("GET /v1/members/2", "", 200, `"standing":"good"`)
	}
	claim()
	back()
	if err := s.Service.Round(); err != nil {
		t.Fatal(err)
	}
	r := s.receive("json")
	r.expect("") // that case ended before the webhook was added

	for range 2 {
		claim()
		back()
		r.expect("case_opened:2")
	}
	r.expect("")

	claim()
	r.expect("case_opened:2")
	back()
	s.Down.Store(new(backtest.Layout.MemberGroup(2)))
	r.expect("")
	s.Down.Store(nil)
	r.expect("")
	r.expect("")
}

func TestACaseThatOpensAgainJustAfterItsDismissalIsTold(t *testing.T) {
	s := start(t)
	r := s.receive("json")
	s.ClaimUnbacked(t, 2, 10)
	r.expect("case_opened:2")
	s.want("POST /v1/members/2/dismiss", `{"reason":"x"}`, 200, "")
	s.ClaimUnbacked(t, 2, 20)
	r.expect("case_dismissed:2")
	r.expect("case_opened:2")
	r.expect("")
}

func TestAConvictionThatARevocationUndoesBetweenTwoRoundsIsTold(t *testing.T) {
	s := start(t)
	r := s.receive("json")
	s.Inflate(t, 1, true)
	policy := s.Engine.Directory().Policy()
	policy.Revision, policy.RevokedHosts = policy.Revision+1, []model.HostID{1, 2, 3, 4}
	shard := backtest.Layout.MemberGroup(1)
	if err := errors.Join(pipeline.SetPolicy(s.Engine.Caller(), shard, &policy), pipeline.Tend(s.Engine.Caller(), backtest.Layout, shard)); err != nil {
		t.Fatal(err)
	}
	if standing := call(s, api.GetMember, api.MemberRef{ID: 1}).Standing; standing == judge.Convicted {
		t.Fatal("the conviction stands")
	}
	r.expect("case_opened:1 member_convicted:1")
	r.expect("")
}

func TestARepairThatLastsIsToldWithoutARound(t *testing.T) {
	s := start(t)
	r := s.receive("json")
	s.ClaimUnbacked(t, 2, 10)
	r.expect("case_opened:2")
	for _, bad := range []bool{true, true, false} {
		s.EditStatus.Store(new(func(status *overview.Status) { status.Nodes[1].BadClock = bad }))
		if err := s.Service.NoteRepairs(); err != nil {
			t.Fatal(err)
		}
		s.wait(1)
	}
	r.expect("repair_needed:0")
}

func TestAMembersNameStaysTextInAChat(t *testing.T) {
	s := start(t)
	discord, slack := s.receive("discord"), s.receive("slack")
	s.want("PATCH /v1/members/2", "{\"name\":\"``` @everyone <!channel> [a](b) &\u202e"+strings.Repeat("&", 900)+"\"}", 200, "")
	s.ClaimUnbacked(t, 2, 10)
	var got struct {
		Content  string              `json:"content"`
		Mentions map[string][]string `json:"allowed_mentions"`
		Text     string              `json:"text"`
		Markdown *bool               `json:"mrkdwn"`
	}
	for _, r := range []*receiver{discord, slack} {
		if err := json.Unmarshal([]byte(r.next()[0]), &got); err != nil {
			t.Fatal(err)
		}
	}
	if !strings.HasPrefix(got.Content, "```\nCase opened: ''' @everyone") || strings.Count(got.Content, "`") != 6 || fmt.Sprint(got.Mentions) != "map[parse:[]]" {
		t.Errorf("Discord got %q with %v", got.Content, got.Mentions)
	}
	if !strings.Contains(got.Text, "&lt;!channel&gt;") || strings.ContainsAny(got.Text, "<>\u202e") || *got.Markdown {
		t.Errorf("Slack got %q", got.Text)
	}
}
