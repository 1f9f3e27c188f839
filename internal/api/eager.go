package api

import (
	"cmp"
	"net/http"

	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// eager marks a short read that has no effect and replies in JSON. Sites make these
// while a member waits for a page.
func eager(s *spec) { s.eager, s.room = true, rowsRoom }

// serveEagerly answers a request while this node's copy of the directory is being
// brought up to date, which halves its round trips. The answer is sent only if that
// changed nothing, so it is the one that waiting would have given. Otherwise, and for
// anyone whom the copy does not admit, serveEagerly does nothing and returns false.
func (h *handler) serveEagerly(w http.ResponseWriter, r *http.Request, e endpoint) (served bool) {
	token, given := bearerOf(r)
	if !given || r.ContentLength != 0 {
		return false
	}
	changes := h.Directory.Changes()
	who := h.holderOf(token)
	if who == nil || !who.Can(e.describe().needs) {
		return false
	}
	current := make(chan error, 1)
	go func() { current <- h.Cluster.Barrier(fsm.Directory) }()
	c := h.newCall(who)
	defer c.leave()
	response, err := e.answer(c, r, nil)
	if behind := <-current; behind != nil {
		err = behind
	} else if h.Directory.Changes() != changes {
		return false
	} else if token == h.operator {
		err = cmp.Or(h.CheckOwnToken(false), err)
	}
	h.reply(w, r, response, err)
	return true
}
