package bridge

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

// A site that makes no calls seems to work, since the reconciler copies its rows. But each new torrent is
// unregistered until the next pass, and each replaced passkey works as long. Stock UNIT3D is set up like that.

const (
	// A site that has called within so many passes has only dropped a call, or had a row changed by hand.
	calledPasses = 60
	// notePasses is for how many the cluster shows a warning that the bridge has not repeated.
	notePasses = 10
)

// uncalled counts the rows that came without a call. Only rows is for other goroutines than the reconciler's.
type uncalled struct {
	rows atomic.Int64
	// unconfirmed came with the last pass, and their calls may have been on their way.
	unconfirmed int
	calledAt    time.Time
	// passed is set after the first pass, whose rows may have come while no bridge listened.
	passed bool
}

// noteUncalled follows a pass. arrived is how many of its rows the site should have called about.
func (b *Bridge) noteUncalled(arrived int) (warnings []string) {
	if b.caller == (silentSite{}) {
		return nil
	}
	u := &b.uncalled
	if len(b.reconcile.noted) > 0 {
		u.calledAt = time.Now()
		u.rows.Store(0)
	}
	if u.unconfirmed > 0 && time.Since(u.calledAt) > calledPasses*b.ReconcileEvery {
		b.Log.Warn("the site's rows change, and it makes no calls", "rows", u.rows.Add(int64(u.unconfirmed)), "advice", b.caller.CallsAdvice())
	}
	if u.unconfirmed = 0; u.passed {
		u.unconfirmed = arrived
	}
	u.passed = true
	if rows := u.rows.Load(); rows > 0 {
		warnings = append(warnings, fmt.Sprintf("The site makes no calls to its bridge, so new torrents and passkeys work only after the next pass. "+
			"Rows that have come without a call: %d. %s", rows, b.caller.CallsAdvice()))
	}
	return warnings
}

// showWarnings follows a pass, and puts them in the cluster's status.
func (b *Bridge) showWarnings(ctx context.Context, warnings []string) {
	const warningsMax, warningBytesMax = 8, 500 // of the API
	warnings = warnings[:min(len(warnings), warningsMax)]
	for i, text := range warnings {
		warnings[i] = strings.ToValidUTF8(text[:min(len(text), warningBytesMax)], "")
	}
	if (len(warnings) > 0 || b.told) && b.tell(ctx, upkeep.BridgeNote{Warnings: warnings}) == nil {
		b.told = len(warnings) > 0
	}
}

// tell gives the cluster a note for its status and its report.
func (b *Bridge) tell(ctx context.Context, note upkeep.BridgeNote) error {
	note.LastsMs = min(max(notePasses*b.ReconcileEvery, time.Minute).Milliseconds(), model.DayMs)
	return b.API.JSON(ctx, http.MethodPost, "/v1/bridge-note", &note, nil)
}
