package console

import (
	"cmp"
	"crypto/sha256"
	"net/http"
	"sync"
)

// A double click sends a form twice, and the browser shows only the second answer. The form's "once" makes the two
// one write on any node. This file also gives them one notice, since the second would find nothing left to do.

// sendingsMax is how many of the latest forms a node remembers at least.
const sendingsMax = 500

// sending is all the sendings of one form. Its lock is held while one is handled.
type sending struct {
	sync.Mutex
	notice string // of the first that succeeded
}

type sendings struct {
	mu           sync.Mutex
	newer, older map[[sha256.Size]byte]*sending
}

func (s *sendings) of(form string) *sending {
	key := sha256.Sum256([]byte(form))
	s.mu.Lock()
	defer s.mu.Unlock()
	if known := cmp.Or(s.newer[key], s.older[key]); known != nil {
		return known
	}
	if s.newer == nil || len(s.newer) == sendingsMax {
		s.newer, s.older = map[[sha256.Size]byte]*sending{}, s.newer
	}
	s.newer[key] = new(sending)
	return s.newer[key]
}

// handleOnce calls handle, unless the visit repeats a form that has had its notice.
func (v *visit) handleOnce(handle func(*visit) error) error {
	if v.r.Method != http.MethodPost || v.r.PostFormValue("once") == "" {
		return handle(v)
	}
	v.sending = v.sendings.of(v.Path + "?" + v.r.PostForm.Encode())
	v.sending.Lock()
	defer v.sending.Unlock()
	if v.sending.notice != "" {
		return v.finish(v.sending.notice, nil)
	}
	return handle(v)
}
