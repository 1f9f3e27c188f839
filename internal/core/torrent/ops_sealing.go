package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/sealing"
)

// DueExcept is Due without some of the windows that wait for history.
var DueExcept = fsm.LongQuery(110, longQuery((*sealing.Sealer).DueExcept)).Since(model.Level4)

// NoteOverload gives a period in which a node kept telling this shard's clients to try again. Their
// uploaders may have been heard meanwhile, so a claim across it can lack its download through nobody's fault.
var NoteOverload = fsm.Command(162, command((*sealing.Sealer).NoteOverload)).Since(model.Level(model.NotedOverloads))

// OwesFindings reports whether the member shard may yet get findings of those windows. One that waits
// for a witness's report is not among them.
var OwesFindings = fsm.Query(215, query((*sealing.Sealer).OwesFindings))

// ReadScorerState lets staff be told why a swarm still holds bytes.
var ReadScorerState = fsm.Query(197, query((*sealing.Sealer).ReadScorerState)).Since(model.Level6)

// NoteShortage is NoteOverload for the refused torrents alone. Any member can have a new peer refused, and must not so excuse the whole shard.
var NoteShortage = fsm.Command(163, command((*sealing.Sealer).NoteShortage)).Since(model.Level(model.NotedOverloads))

// ReadProgress tells staff when torrents are next scored.
var ReadProgress = fsm.Query(31, query((*sealing.Sealer).ReadProgress)).Since(model.Level2)
