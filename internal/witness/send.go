package witness

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/sleep"
)

const (
	batchEventsMax = 500
	batchBytesMax  = 512 << 10
	resendAfter    = 500 * time.Millisecond
)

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
		switch {
		case err == nil:
			eventsMax = min(2*eventsMax, batchEventsMax)
		case len(lines) > 1 && (blamesEvents(err) || client.StatusOf(err) == http.StatusRequestEntityTooLarge): // halve the batch until the culprit is alone
			eventsMax = len(lines) / 2
			continue
		case !blamesEvents(err):
			return err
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

// blamesEvents reports whether the cluster has read a request's events and refused one: it names
// a bad line, or the session is past a quota. Any other failure would meet every event alike.
func blamesEvents(err error) bool {
	refused, ok := errors.AsType[*client.Error](err)
	return ok && (refused.Status == http.StatusConflict || refused.Status == http.StatusBadRequest && strings.HasPrefix(refused.Message, "line "))
}

// refusal returns the HTTP status of a node's final refusal, or zero.
func refusal(err error) int {
	if refused, ok := errors.AsType[*client.Error](err); ok {
		return refused.Status
	}
	return 0
}
