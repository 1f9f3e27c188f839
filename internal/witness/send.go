package witness

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/client"
)

const (
	batchEventsMax = 500
	batchBytesMax  = 512 << 10
)

// send makes one request with the first of some events, and returns how many of them have left the spool.
// It adapts the most that a request holds.
func (m *Host) send(ctx context.Context, positions []uint64, eventsMax *int) (settled int, _ error) {
	lines, err := m.spool.Read(positions, batchBytesMax)
	if err != nil {
		return 0, err
	}
	if slices.ContainsFunc(lines, isStorageLine) {
		err = m.sendStorageLines(ctx, lines)
	} else {
		_, err = m.api.next().Do(ctx, http.MethodPost, "/v1/witness/events", client.TypeLines, bytes.Join(lines, nil))
	}
	switch {
	case err == nil:
		*eventsMax = min(2**eventsMax, batchEventsMax)
	case len(lines) > 1 && (blamesEvents(err) || client.StatusOf(err) == http.StatusRequestEntityTooLarge):
		*eventsMax = len(lines) / 2 // until the culprit is alone
		return 0, nil
	case !blamesEvents(err):
		return 0, err
	default:
		// Keeping it would hold up every later report. Its session now has a gap,
		// which the cluster treats as missing and never as zero.
		m.log.Warn("dropping an event that the cluster refuses", "problem", err)
	}
	return len(lines), m.spool.Remove(positions, lines)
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
