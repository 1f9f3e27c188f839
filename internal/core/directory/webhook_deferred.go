package directory

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// deferredMax bounds a webhook's deferred events. Past it a refused event holds up the later ones.
const deferredMax = 10_000

// deferredEvents has, by webhook, the entries of the brief log that are before its place and still due. Each list is sorted, and none is empty.
type deferredEvents map[string][]uint64

func (e *deferredEvents) Code(c *codec.Coder) {
	codec.Map(c, (*map[string][]uint64)(e), codec.String[string], func(c *codec.Coder, entries *[]uint64) {
		codec.SliceOf(c, entries, codec.Uint[uint64])
	})
}

// DeferredEvents returns a webhook's by the local copy, oldest first.
func (d *Directory) DeferredEvents(webhook string) []uint64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Clone(d.webhooks.deferred[webhook])
}

// WebhookEvent is an entry of the brief log, as one webhook is sent it.
type WebhookEvent struct {
	Webhook string
	Entry   uint64
}

// Code implements codec.Value.
func (e *WebhookEvent) Code(c *codec.Coder) {
	codec.String(c, &e.Webhook)
	codec.Uint(c, &e.Entry)
}

// DeferEvent moves a webhook's place past an event, which stays due. It does nothing if the place is already there.
var DeferEvent = fsm.Command(67, func(d *Directory, _ fsm.Stamp, e *WebhookEvent) (codec.Empty, error) {
	hook, known := d.webhooks.byName[e.Webhook]
	if !known || hook.Delivered >= e.Entry {
		return codec.Empty{}, nil
	}
	if len(d.webhooks.deferred[e.Webhook]) >= deferredMax {
		return codec.Empty{}, fsm.Refuse(fsm.Conflict, "the receiver has refused %d events, so later ones wait", deferredMax)
	}
	hook.Progress = Progress{Delivered: e.Entry}
	d.webhooks.byName[e.Webhook] = hook
	put((*map[string][]uint64)(&d.webhooks.deferred), e.Webhook, append(d.webhooks.deferred[e.Webhook], e.Entry))
	return codec.Empty{}, nil
}).Since(model.Level(model.DeferredEvents))

// SettleEvent notes that a deferred event was delivered.
var SettleEvent = fsm.Command(68, func(d *Directory, _ fsm.Stamp, e *WebhookEvent) (codec.Empty, error) {
	if rest := slices.DeleteFunc(d.webhooks.deferred[e.Webhook], func(entry uint64) bool { return entry == e.Entry }); len(rest) > 0 {
		d.webhooks.deferred[e.Webhook] = rest
	} else {
		delete(d.webhooks.deferred, e.Webhook)
	}
	return codec.Empty{}, nil
}).Since(model.Level(model.DeferredEvents))
