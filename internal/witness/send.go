package witness

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	batchEventsMax = 500
	batchBytesMax  = 512 << 10
	resendAfter    = 500 * time.Millisecond
)

// contentRefusals blame the events themselves. Any other refusal, such as a wrong
// token or a proxy's 404, would meet every event alike and so drops none.
var contentRefusals = []int{http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge}

func (m *Host) keepSending(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		err := m.send(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			m.log.Warn("cannot deliver reports; keeping them in the spool", "problem", err)
		}
		failing = err != nil
		if failing {
			sleep.For(ctx, resendAfter)
			continue
		}
		select {
		case <-ctx.Done():
		case <-m.spool.Added():
		}
	}
}

// send delivers the spool in order, until it is empty or the cluster is away.
func (m *Host) send(ctx context.Context) error {
	for eventsMax := batchEventsMax; ; {
		lines, err := m.spool.Peek(eventsMax, batchBytesMax)
		if err != nil || len(lines) == 0 {
			return err
		}
		_, err = m.api.next().Do(ctx, http.MethodPost, "/v1/witness/events", client.TypeLines, bytes.Join(lines, nil))
		switch status := refusal(err); {
		case err == nil:
			eventsMax = min(2*eventsMax, batchEventsMax)
		case !slices.Contains(contentRefusals, status):
			return err
		case len(lines) > 1: // halve the batch until the culprit is alone
			eventsMax = len(lines) / 2
			continue
		default:
			// Keeping it would hold up every later report. Its session now has a gap,
			// which the cluster treats as missing and never as zero.
			m.log.Warn("dropping an event that the cluster refuses", "problem", err)
		}
		if err := m.spool.Remove(lines); err != nil {
			return err
		}
	}
}

// refusal returns the HTTP status of a node's final refusal, or zero.
func refusal(err error) int {
	if refused, ok := errors.AsType[*client.Error](err); ok {
		return refused.Status
	}
	return 0
}
