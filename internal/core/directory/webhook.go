package directory

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const webhooksMax = 32

// Webhook is a reader of the brief audit log, whose place the cluster keeps.
type Webhook struct {
	Name, URL, Format string
	// Secret signs the deliveries.
	Secret string
	Progress
}

// Progress is how far a webhook has come.
type Progress struct {
	// Delivered is the last entry of the brief log that was sent or deferred.
	Delivered uint64
	// Failure says why the next one could not be sent, or is empty.
	Failure string
}

// Code implements codec.Value.
func (w *Webhook) Code(c *codec.Coder) {
	for _, text := range []*string{&w.Name, &w.URL, &w.Format, &w.Secret, &w.Failure} {
		codec.String(c, text)
	}
	codec.Uint(c, &w.Delivered)
}

type webhooks struct {
	byName map[string]Webhook
	// raised holds the keys of the conditions that are in the audit log and still hold. It is empty without a webhook.
	raised map[string]bool
	// deferred has a section of its own in a snapshot.
	deferred deferredEvents
}

func (w *webhooks) Code(c *codec.Coder) {
	codec.Map(c, &w.byName, codec.String[string], codeValue[Webhook])
	codec.Map(c, &w.raised, codec.String[string], codec.Bool)
}

// Webhooks returns those of the local copy by name, and the length of its brief log.
func (d *Directory) Webhooks() (_ []Webhook, logged uint64) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.SortedFunc(maps.Values(d.webhooks.byName), func(a, b Webhook) int { return cmp.Compare(a.Name, b.Name) }), d.log.briefLength
}

// Raised returns the keys of the conditions that the local copy knows to hold.
func (d *Directory) Raised() map[string]bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return maps.Clone(d.webhooks.raised)
}

// PutWebhook adds a webhook at the end of the log. One that replaces another goes on from its place.
var PutWebhook = action(61, func(d *Directory, _ fsm.Stamp, w *Webhook) error {
	old, known := d.webhooks.byName[w.Name]
	if !known && len(d.webhooks.byName) >= webhooksMax {
		return fsm.Refuse(fsm.Conflict, "there are already %d webhooks; remove one first", webhooksMax)
	}
	if err := CheckText("name", w.Name, 1, NameBytesMax); err != nil {
		return err
	}
	if w.Progress = (Progress{Delivered: old.Delivered}); !known {
		w.Delivered = d.log.briefLength
	}
	put(&d.webhooks.byName, w.Name, *w)
	return nil
}).since(model.Level4)

// DeleteWebhook removes the webhook with the given Name.
var DeleteWebhook = action(62, func(d *Directory, _ fsm.Stamp, w *Webhook) error {
	if _, known := d.webhooks.byName[w.Name]; !known {
		return fsm.Refuse(fsm.NotFound, "no webhook is named %q", w.Name)
	}
	delete(d.webhooks.deferred, w.Name)
	if delete(d.webhooks.byName, w.Name); len(d.webhooks.byName) == 0 {
		d.webhooks = webhooks{}
	}
	return nil
}).since(model.Level4)

// AdvanceWebhook stores the Progress of the webhook with the given Name, unless it has come further.
var AdvanceWebhook = fsm.Command(63, func(d *Directory, _ fsm.Stamp, w *Webhook) (codec.Empty, error) {
	if kept, known := d.webhooks.byName[w.Name]; known && w.Delivered >= kept.Delivered {
		kept.Progress = w.Progress
		d.webhooks.byName[w.Name] = kept
	}
	return codec.Empty{}, nil
}).Since(model.Level4)

// Condition is something that nobody did and that staff should hear of, such as an open case.
type Condition struct {
	Key string
	// Act is its entry in the audit log. It is zero once the condition has ended.
	Act Act
}

// Code implements codec.Value.
func (n *Condition) Code(c *codec.Coder) {
	codec.String(c, &n.Key)
	n.Act.Code(c)
}

// ConditionChanges is a list of conditions that have begun or ended.
type ConditionChanges = codec.List[Condition, *Condition]

// NoteConditions logs each condition once for each time that it begins.
var NoteConditions = fsm.Command(64, func(d *Directory, at fsm.Stamp, changes *ConditionChanges) (codec.Empty, error) {
	for _, change := range *changes {
		if change.Act.ID == 0 {
			delete(d.webhooks.raised, change.Key)
		} else if len(d.webhooks.byName) > 0 && !d.webhooks.raised[change.Key] {
			put(&d.webhooks.raised, change.Key, true)
			d.record(at, change.Act)
		}
	}
	return codec.Empty{}, nil
}).Since(model.Level4)
