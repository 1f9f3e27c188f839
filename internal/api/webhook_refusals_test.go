package api_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternhold/lanternhold/internal/api"
)

// chat adds a Discord webhook, and returns the messages to which answer gave status 200.
func (s site) chat(answer func(w http.ResponseWriter, r *http.Request, body string) (status int)) <-chan string {
	taken := make(chan string, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		status := answer(w, r, string(body))
		if status == http.StatusOK {
			taken <- string(body)
		}
		w.WriteHeader(status)
	}))
	s.Cleanup(server.Close)
	call(s, api.PutWebhook, api.NewWebhook{NameRef: api.NameRef{Name: "chat"}, URL: server.URL + "/api/webhooks/1/secret?thread_id=2", Format: "discord"})
	return taken
}

func TestDiscordIsAskedToConfirmByAVersionThatCountsSeconds(t *testing.T) {
	s, from := start(t), make(chan string, 2)
	taken := s.chat(func(_ http.ResponseWriter, r *http.Request, _ string) int {
		if from <- r.RemoteAddr; r.RequestURI != "/api/v10/webhooks/1/secret?thread_id=2&wait=true" {
			return http.StatusNotFound
		}
		return http.StatusOK
	})
	s.want("POST /v1/webhooks/chat/test", "", 200, "")
	s.want("POST /v1/webhooks/chat/test", "", 200, "")
	if err := s.Service.DeliverWebhook(t.Context(), "chat"); err != nil || len(taken) != 2 {
		t.Fatalf("%d were taken: %v", len(taken), err)
	}
	if first := <-from; first == <-from {
		t.Error("a connection was used again, which may have gone silent")
	}
}

func TestARefusedEventHoldsNoOthersBack(t *testing.T) {
	for refuses, want := range map[string][]string{
		"phishing":      {"was refused", "Member pardoned: #1. The audit log", "Test by"},
		"pardoned":      {"was refused", "was refused", "Test by"},
		"pardoned|Test": nil,
	} {
		s := start(t)
		var mended atomic.Bool
		taken := s.chat(func(_ http.ResponseWriter, _ *http.Request, body string) int {
			if !mended.Load() && regexp.MustCompile(refuses).MatchString(body) {
				return http.StatusBadRequest
			}
			return http.StatusOK
		})
		expect := func(want []string) {
			for range 3 {
				_ = s.Service.UnblockWebhook(t.Context(), "chat") // what is taken shows how it went
			}
			var got []string
			for len(taken) > 0 {
				got = append(got, <-taken)
			}
			if !slices.EqualFunc(got, want, strings.Contains) {
				t.Errorf("a chat that refuses %q got %q, and not %q", refuses, got, want)
			}
		}
		s.want("POST /v1/members/1/pardon", `{"reason":"phishing"}`, 200, "")
		s.want("POST /v1/webhooks/chat/test", "", 200, "")
		expect(want)
		if want == nil {
			s.want("GET /v1/webhooks", "", 200, "status 400")
			mended.Store(true)
			expect([]string{"phishing", "Test by"})
		}
		s.want("GET /v1/webhooks", "", 200, `"behind":0,"failure":""`)
	}
}

func TestAReceiverThatRefusesEverythingForAWhileGetsEveryEventWholeAndInOrder(t *testing.T) {
	for refusals := range int32(8) {
		s := start(t)
		var requests atomic.Int32
		taken := s.chat(func(http.ResponseWriter, *http.Request, string) int {
			if (requests.Add(1)-1)%(refusals+2) < refusals {
				return http.StatusForbidden
			}
			return http.StatusOK
		})
		want := []string{"first", "second", "third"}
		for _, reason := range want {
			s.want("POST /v1/members/1/pardon", `{"reason":"`+reason+`"}`, 200, "")
		}
		for range 30 {
			_ = s.Service.DeliverWebhook(t.Context(), "chat") // what is taken shows how it went
			_ = s.Service.UnblockWebhook(t.Context(), "chat")
		}
		var got []string
		for len(taken) > 0 {
			if body := <-taken; !strings.Contains(body, "was refused") {
				got = append(got, body)
			}
		}
		if !slices.EqualFunc(got, want, strings.Contains) {
			t.Errorf("with %d refusals in a row it got %q", refusals, got)
		}
	}
}

// Pauses that doubled would take these over ten minutes.
func TestABurstWaitsOnlyAsLongAsTheChatAsks(t *testing.T) {
	t.Parallel()
	const events = 30
	s := start(t)
	var requests atomic.Int32
	taken := s.chat(func(w http.ResponseWriter, _ *http.Request, _ string) int {
		if requests.Add(1)%2 == 0 {
			return http.StatusOK
		}
		w.Header().Set("Retry-After", "0.01")
		return http.StatusTooManyRequests
	})
	for range events {
		s.want("POST /v1/webhooks/chat/test", "", 200, "")
	}
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { s.Service.Run(ctx) })
	for i := range events {
		select {
		case <-taken:
		case <-ctx.Done():
			t.Fatalf("%d of %d events came", i, events)
		}
	}
}

func TestAnEventThatBreaksItsReceiverIsDeferredAndNotLost(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusBadGateway, http.StatusNotFound, http.StatusBadRequest, 0} {
		s := start(t)
		var mended atomic.Bool
		taken := s.chat(func(_ http.ResponseWriter, _ *http.Request, body string) int {
			switch {
			case mended.Load() || !strings.Contains(body, "pardoned"):
				return http.StatusOK
			case status == 0:
				panic(http.ErrAbortHandler)
			}
			return status
		})
		s.want("POST /v1/members/1/pardon", `{"reason":"appeal"}`, 200, "")
		s.want("POST /v1/webhooks/chat/test", "", 200, "")
		if err := s.Service.UnblockWebhook(t.Context(), "chat"); err != nil {
			t.Fatalf("status %d blocks the next event: %v", status, err)
		}
		s.want("GET /v1/webhooks", "", 200, `"behind":0,"failure":"","deferred":1`)
		if err := s.Service.Directory.Restore(s.Service.Directory.Snapshot(nil)); err != nil {
			t.Fatal(err)
		}
		if s.Service.RetryEvent(t.Context(), "chat", s.Service.Directory.DeferredEvents("chat")[0]) == nil {
			t.Fatalf("status %d passes for a delivery", status)
		}

		mended.Store(true)
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		var running sync.WaitGroup
		running.Go(func() { s.Service.Run(ctx) })
		for len(s.Service.Directory.DeferredEvents("chat")) > 0 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		stop()
		running.Wait()
		var got []string
		for len(taken) > 0 {
			got = append(got, <-taken)
		}
		if !slices.EqualFunc(got, []string{"was refused", "was refused", "Test by", "appeal"}, strings.Contains) {
			t.Errorf("with status %d the chat got %q", status, got)
		}
	}
}

func TestARehearsedRestorePostsNothing(t *testing.T) {
	s := start(t)
	taken := s.chat(func(http.ResponseWriter, *http.Request, string) int { return http.StatusOK })
	s.want("POST /v1/members/1/pardon", `{"reason":"before"}`, 200, "")
	s.Service.Directory.StartMovingIn()
	s.Service.Directory.NoteRestore(s.Engine.NowMs())
	s.wait(1)
	s.want("POST /v1/members/1/pardon", `{"reason":"after"}`, 200, "")
	if s.Service.UnblockWebhook(t.Context(), "chat") == nil || len(taken) != 0 {
		t.Fatal("it should send no event, not even the old cluster's")
	}
	for entry := range s.Service.Directory.LogLength() {
		if _ = s.Service.RetryEvent(t.Context(), "chat", entry+1); len(taken) != 0 {
			t.Fatal("it sends a deferred event")
		}
	}
	s.want("GET /v1/webhooks", "", 200, "stopped moving in")
	s.want("PATCH /v1/settings", `{"moving_in":false}`, 200, "")
	if err := s.Service.DeliverWebhook(t.Context(), "chat"); err != nil || len(taken) != 2 || !strings.Contains(<-taken, "before") {
		t.Errorf("%d came once it had moved in: %v", len(taken), err)
	}
	s.want("PATCH /v1/settings", `{"moving_in":true}`, 200, "")
	s.want("POST /v1/members/1/pardon", `{"reason":"in a later move"}`, 200, "")
	if err := s.Service.DeliverWebhook(t.Context(), "chat"); err != nil || len(taken) != 2 {
		t.Errorf("a later move holds its event back: %v", err)
	}
}
