package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/watch"
)

// The operations on canaries. Each command is idempotent.
var (
	// OfferCanaryPorts replaces a machine's ports.
	OfferCanaryPorts = fsm.Command(185, command((*watch.Watch).OfferCanaryPorts)).Since(model.Level4)
	// RecordSightings ignores those of a torrent without canaries. A malformed one refuses them all.
	RecordSightings = fsm.Command(186, command((*watch.Watch).RecordSightings)).Since(model.Level4)
	// DecideHiddenDownloads orders a charge of some open cases, or dismisses them.
	DecideHiddenDownloads = fsm.Command(187, command((*watch.Watch).DecideHiddenDownloads)).Since(model.Level4)
	// SuspectGhosts replaces the members that get canaries even as idle seeders.
	SuspectGhosts = fsm.Command(188, command((*watch.Watch).SuspectGhosts)).Since(model.Level4)
	// CanaryTorrents lists the torrents for which a machine's canaries may be called.
	CanaryTorrents = fsm.Query(185, query((*watch.Watch).CanaryTorrents)).Since(model.Level4)
	// HiddenDownloads lists a member's cases, or everyone's for member zero, up to the HiddenDownloadsMax largest.
	HiddenDownloads = fsm.Query(186, query((*watch.Watch).HiddenDownloads)).Since(model.Level4)
)

// RefusedHosts lists the witness hosts that were lately refused a session.
var RefusedHosts = fsm.Query(30, query((*watch.Watch).RefusedHosts)).Since(model.Level2)

// AssignInTime is Assign for a planner, which may have stalled since it saw which machines take work.
var AssignInTime = fsm.Command(238, command((*watch.Watch).AssignInTime)).Since(model.Level(model.TimelyTasks))

// ReadSpend returns what witnesses have spent. Its request and reply are those of feature
// level 1's survey with nothing to look for, so that nodes of either level can ask and answer.
var ReadSpend = fsm.Query(8, query((*watch.Watch).ReadSpend))

// FindSeeders describes those that are listed with the whole torrent.
var FindSeeders = fsm.Query(150, query((*watch.Watch).FindSeeders)).Since(model.Level4)

// NoteWitnesses tells a shard, in each of the planner's rounds, that witnesses are at work, and which of its
// torrents they can audit. A shard with such a torrent then counts as audited, even if none was assigned to it.
var NoteWitnesses = fsm.Command(160, command((*watch.Watch).NoteWitnesses)).Since(model.Level3)

// ReadHostLoads reads a survey's Loads alone, with no walk over the swarms.
var ReadHostLoads = fsm.Query(96, query((*watch.Watch).ReadHostLoads)).Since(model.Level4)

// TasksWithLeft is Tasks, with what the members have announced that they lack. A witness draws its piece by that.
var TasksWithLeft = fsm.Query(95, query((*watch.Watch).TasksWithLeft)).Since(model.Level4)

// WitnessFromTrace is Witness for a trace that records no assignments, where every
// session counts as assigned. No route of the API leads to it.
var WitnessFromTrace = fsm.Command(30, command((*watch.Watch).WitnessFromTrace)).Since(model.Level2)

var witnessLive = fsm.Command(32, command((*watch.Watch).RecordLive)).Since(model.Level4)
