package backup

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"
)

// stallMax ends a backup whose reader has stopped.
const stallMax = time.Minute

// failureMark comes before the reason with which a backup ends that fails after it has begun.
const failureMark = "\nlanternhold: the backup has failed: "

// Handler streams a backup, one at a time. It checks no credential, and what it
// sends holds every passkey. It calls finished after each whole one, unless its reader is to confirm it.
func Handler(cluster Cluster, logger *slog.Logger, finished func()) http.Handler {
	var running sync.Mutex
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !running.TryLock() {
			refuse(w, errors.New("this node is sending a backup already"))
			return
		}
		defer running.Unlock()
		w.Header().Set("Content-Type", "application/zip")
		w.Header().Set("Cache-Control", "no-store")
		body := &download{w: w}
		err := Take(r.Context(), cluster, body)
		if err == nil {
			if !r.URL.Query().Has("confirm") {
				finished()
			}
			return
		}
		logger.Warn("a backup failed", "error", err)
		if body.begun {
			_, _ = io.WriteString(body, failureMark+err.Error()) // the reader may be gone
			panic(http.ErrAbortHandler)                          // how net/http breaks a reply off, so that it cannot look whole
		}
		refuse(w, err)
	})
}

func refuse(w http.ResponseWriter, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": err.Error()}) // the reader may be gone
}

// download replaces the server's limit on a whole reply with one on each write.
type download struct {
	w     http.ResponseWriter
	begun bool
}

func (d *download) Write(p []byte) (int, error) {
	d.begun = true
	control := http.NewResponseController(d.w)
	if err := control.SetWriteDeadline(time.Now().Add(stallMax)); err != nil && !errors.Is(err, http.ErrNotSupported) {
		return 0, err
	}
	n, err := d.w.Write(p)
	if err == nil {
		err = control.Flush() // or padding would wait in a buffer
	}
	return n, err
}
