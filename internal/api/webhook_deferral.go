package api

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/webhook"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// sendOrDefer tells a receiver that refuses one event from one that refuses all, by sending it tests. If it takes
// those, the event is deferred, so that it holds up no others.
func (s *Service) sendOrDefer(ctx context.Context, hook *directory.Webhook, event *webhook.Event) error {
	test := func() error {
		return webhook.Send(ctx, hook, &webhook.Event{
			ID: directory.ActID(rand.Uint64()).String(), Event: events[TryWebhook.Name], AtMs: s.NowMs(), Actor: directory.SystemActor,
			Text: "Test, because an event was refused. The audit log has that event.",
		})
	}
	err := webhook.Send(ctx, hook, event)
	if err == nil || webhook.AsksToWait(err) || s.needRule(model.DeferredEvents) != nil {
		return err
	}
	if untaken := test(); webhook.IsDeleted(untaken) {
		return untaken
	} else if untaken != nil {
		return err
	}
	if err = webhook.Send(ctx, hook, event); err != nil && !webhook.AsksToWait(err) {
		again := *event
		if webhook.MayBlameText(err) {
			again.Text = event.BareText
		}
		err = webhook.Send(ctx, hook, &again)
	}
	if err == nil || webhook.AsksToWait(err) || test() != nil {
		return err
	}
	s.Logger.Error("a webhook refuses one event and takes others, so that one is deferred", "webhook", hook.Name, "event", event.Event, "id", event.ID, "error", err)
	_, err = directory.DeferEvent.Call(s.Cluster, fsm.Directory, &directory.WebhookEvent{Webhook: hook.Name, Entry: event.Entry})
	return err
}

// keepRetrying tries a webhook's deferred events in turn, until none is left or the job is no longer this node's.
func (s *Service) keepRetrying(ctx context.Context, name string) {
	for next := uint64(0); ctx.Err() == nil && s.Cluster.Leads(fsm.Directory); {
		tried, _ := s.webhook(name)
		due := s.Directory.DeferredEvents(name)
		if len(due) == 0 {
			return
		}
		i, _ := slices.BinarySearch(due, next)
		entry := due[i%len(due)]
		if err := s.RetryEvent(ctx, name, entry); err != nil {
			s.pauseWebhook(ctx, &tried, retryPauseMax, err)
		}
		next = entry + 1
	}
}

// RetryEvent sends a webhook one of its deferred events.
func (s *Service) RetryEvent(ctx context.Context, name string, entry uint64) error {
	hook, known := s.webhook(name)
	page, err := directory.ReadBriefLog.Call(s.Cluster, fsm.Directory, &directory.Page{After: entry - 1, Limit: 1})
	if err != nil || !known {
		return err
	}
	if len(page.Entries) > 0 && page.Entries[0].N == entry { // a restore with gaps may lack it
		if s.mayBeRehearsal(&page.Entries[0]) {
			return errMayBeRehearsal
		}
		if event := s.eventOf(&page.Entries[0], name); event != nil {
			err = webhook.Send(ctx, &hook, event)
		}
	}
	if err == nil {
		_, err = directory.SettleEvent.Call(s.Cluster, fsm.Directory, &directory.WebhookEvent{Webhook: name, Entry: entry})
	}
	return err
}
