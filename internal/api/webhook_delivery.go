package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/webhook"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

// Events are entries of the brief audit log. The directory's leader sends them in order, and moves a webhook's place
// only after the receiver has answered. So a failure can repeat an event, and cannot lose one. See journal/webhooks.md.

const (
	deliveryPoll                   = 250 * time.Millisecond
	retryPauseLeast, retryPauseMax = time.Second, 30 * time.Second
	// An event that has failed so often in a row may be blocking its webhook.
	blockedAfter = 4
)

// events names the actions that are sent.
var events = map[string]string{
	actionCaseOpened: "case_opened", actionConvicted: "member_convicted", actionRepair: "repair_needed",
	"members.refer": "member_referred", "members.ban": "member_banned", "members.pardon": "member_pardoned", "members.dismiss": "case_dismissed",
	"rules.pause": "convictions_paused", "machines.flag": "witness_flagged", "webhooks.test": "test",
}

// deliverWebhooks runs each webhook's senders while this node leads the directory, until ctx ends.
func (s *Service) deliverWebhooks(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	var delivering, retrying sync.Map
	start := func(busy *sync.Map, name string, job func(context.Context, string)) {
		if _, running := busy.LoadOrStore(name, true); !running {
			senders.Go(func() {
				defer busy.Delete(name)
				// A job reports its own failures, which are the receiver's. This only guards against a panic.
				_ = s.Upkeep.Steps.Run(fsm.Directory, "webhooks", func() error { job(ctx, name); return nil })
			})
		}
	}
	for sleep.For(ctx, deliveryPoll) {
		hooks, logged := s.Directory.Webhooks()
		for _, hook := range hooks {
			if hook.Delivered < logged && s.Cluster.Leads(fsm.Directory) {
				start(&delivering, hook.Name, s.keepDelivering)
			}
			if len(s.Directory.DeferredEvents(hook.Name)) > 0 {
				start(&retrying, hook.Name, s.keepRetrying)
			}
		}
	}
}

// keepDelivering tries until a page of the log is through, or the job is no longer this node's.
func (s *Service) keepDelivering(ctx context.Context, name string) {
	failures := 0 // of the next event
	for pause := retryPauseLeast; ctx.Err() == nil && s.Cluster.Leads(fsm.Directory); pause = min(2*pause, retryPauseMax) {
		tried, _ := s.webhook(name)
		deliver := s.DeliverWebhook
		if failures >= blockedAfter {
			deliver = s.UnblockWebhook
		}
		err := deliver(ctx, name)
		if err == nil {
			return
		}
		if now, _ := s.webhook(name); now.Delivered > tried.Delivered {
			pause, failures = retryPauseLeast, 0
		}
		failures++
		if replaced := s.pauseWebhook(ctx, &tried, pause, err); replaced {
			return
		}
	}
}

// pauseWebhook waits after a failure, for as long as the receiver asks or else for pause. It ends early if the webhook is replaced or removed.
func (s *Service) pauseWebhook(ctx context.Context, tried *directory.Webhook, pause time.Duration, failure error) (replaced bool) {
	for until := time.Now().Add(webhook.PauseAfter(failure, pause)); time.Now().Before(until) && sleep.For(ctx, deliveryPoll); {
		if now, _ := s.webhook(tried.Name); now.Secret != tried.Secret {
			return true
		}
	}
	return false
}

var errMayBeRehearsal = errors.New("a restored cluster's events wait until it has stopped moving in")

// mayBeRehearsal reports whether an event waits until this cluster has taken the old one's place. Only its own tests do not.
func (s *Service) mayBeRehearsal(entry *directory.LogEntry) bool {
	site := s.Directory.Settings()
	return site.AfterRestore && (entry.AtMs <= site.RestoredToMs || entry.Action != TryWebhook.Name)
}

// DeliverWebhook sends a webhook the events in its next page of the log, up to the first that fails.
func (s *Service) DeliverWebhook(ctx context.Context, name string) error {
	return s.deliverBy(ctx, name, webhook.Send)
}

// UnblockWebhook is DeliverWebhook for a webhook whose next event has been refused again and again.
func (s *Service) UnblockWebhook(ctx context.Context, name string) error {
	send := s.sendOrDefer
	return s.deliverBy(ctx, name, func(ctx context.Context, hook *directory.Webhook, event *webhook.Event) error {
		defer func() { send = webhook.Send }()
		return send(ctx, hook, event)
	})
}

func (s *Service) deliverBy(ctx context.Context, name string, send func(context.Context, *directory.Webhook, *webhook.Event) error) error {
	hook, known := s.webhook(name)
	if !known {
		return nil
	}
	page, err := directory.ReadBriefLog.Call(s.Cluster, fsm.Directory, &directory.Page{After: hook.Delivered, Limit: directory.LogPageMax})
	for i := 0; i < len(page.Entries) && err == nil; i++ {
		if now, _ := s.webhook(name); now.Secret != hook.Secret || !s.Cluster.Leads(fsm.Directory) {
			break
		}
		progress, event := directory.Progress{Delivered: page.Entries[i].N}, s.eventOf(&page.Entries[i], name)
		switch {
		case event != nil && s.mayBeRehearsal(&page.Entries[i]):
			err = errMayBeRehearsal
		case event != nil:
			err = send(ctx, &hook, event)
		case i < len(page.Entries)-1:
			continue
		}
		if err != nil {
			s.Logger.Warn("a webhook failed, and is tried again", "webhook", name, "error", err)
			progress = directory.Progress{Delivered: progress.Delivered - 1, Failure: fmt.Sprintf("%.200s", err)}
		}
		if progress != hook.Progress && ctx.Err() == nil {
			_, unstored := directory.AdvanceWebhook.Call(s.Cluster, fsm.Directory, &directory.Webhook{Name: name, Progress: progress})
			err = cmp.Or(err, unstored)
		}
	}
	return err
}

// eventOf returns nil for an entry that the named webhook is not told of.
func (s *Service) eventOf(entry *directory.LogEntry, name string) *webhook.Event {
	event := webhook.Event{ID: directory.ActID(entry.ID).String(), Event: events[entry.Action], AtMs: entry.AtMs, Actor: entry.Actor, Entry: entry.N}
	if event.Event == "" || entry.Action == TryWebhook.Name && entry.Detail != name {
		return nil
	}
	// The detail is a request's body, or else a sentence.
	var detail struct {
		Reason string `json:"reason"`
		Paused *bool  `json:"paused"`
	}
	if json.Unmarshal([]byte(entry.Detail), &detail) != nil {
		detail.Reason = entry.Detail
	}
	if detail.Paused != nil && !*detail.Paused {
		event.Event = "convictions_resumed"
	}
	event.Text = strings.ToUpper(event.Event[:1]) + strings.ReplaceAll(event.Event[1:], "_", " ")
	event.BareText = event.Text
	if entry.Actor != directory.SystemActor {
		event.Text += " by " + entry.Actor
	}
	if _, err := fmt.Sscanf(entry.Target, "/v1/members/%d", &event.Member); err == nil {
		event.Text += ": " + strings.TrimSpace(fmt.Sprintf("%.100s #%d", s.Directory.MemberName(event.Member), event.Member))
		event.BareText += fmt.Sprintf(": #%d", event.Member)
	}
	event.BareText += ". The audit log has the rest."
	event.Text = strings.TrimSpace(event.Text + ". " + detail.Reason)
	return &event
}
