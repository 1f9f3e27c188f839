package api

import (
	"net/http"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/api/client"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// WriterRequest names the writer whose requests are taken from now on.
type WriterRequest struct {
	ID uint64 `json:"id" help:"A new random number above zero, which later writes send in the header Lanternhold-Writer."`
}

// SetWriter fences a site's writes.
var SetWriter = operation("writer.set", "PUT /v1/writer", ScopeManage, "Refuse from now on every write that names another writer.",
	func(c call, r *WriterRequest) (None, error) {
		switch {
		case r.ID == 0:
			return None{}, invalid("id", "must be above zero")
		case !c.fencesWriters():
			return None{}, c.noteIfKeyed()
		}
		return None{}, do(c, directory.SetWriter, new(directory.WriterID(r.ID)))
	})

func (s *Service) fencesWriters() bool { return new(s.Directory.Policy()).Follows(model.FencedWriters) }

// writerOf returns the writer that a request names, or zero.
func (s *Service) writerOf(r *http.Request) (directory.WriterID, error) {
	text := r.Header.Get(client.WriterHeader)
	if text == "" || !s.fencesWriters() {
		return 0, nil
	}
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, invalid(client.WriterHeader, "must be the id that was given to PUT /v1/writer")
	}
	return directory.WriterID(id), nil
}
