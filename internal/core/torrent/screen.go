package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// screen fails with fsm.ErrNoMemory if the announce would, for its client being new. Any other
// answer, such as that of a build without this query, leaves the decision to the announce.
var screen = fsm.Query(226, func(s *Shard, a *model.Announce) (none codec.Empty, _ error) {
	if cmp.Or(checkAnnounce(a), s.frame.CheckOwner(a.InfoHash)) == nil && s.registry.LacksRoomFor(s.swarms.Find(a.InfoHash), a) {
		return none, fsm.ErrNoMemory
	}
	return none, nil
})

// ScreenFor returns the query that says whether a command would be refused for lack of memory, so that it need
// not be logged. That is nil unless it is a start while memory is short. A client that was refused sends that again,
// and the others, which nearly all have a record, are spared the wait.
func ScreenFor(command []byte) []byte {
	var a model.Announce
	if len(command) == 0 || command[0] != announceCode || codec.Decode(command[1:], &a) != nil ||
		a.Admission == model.AdmitEveryone || a.Event != model.EventStarted {
		return nil
	}
	return screen.Encode(&a)
}
