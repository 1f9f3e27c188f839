package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/sealing"
	"github.com/lanternhold/lanternhold/internal/core/torrent/watch"
)

// The codes that the shard also looks at outside the table.
const (
	announceCode = 1 // see AppendAnnounce
	tickCode     = 3
	sealCode     = 4
	sealedCode   = 3
	recordedCode = 5
	acceptCode   = 5

	sealWithEarlierCode = 230
	sealUnauditableCode = 189
)

// The commands. Each is idempotent.
var (
	// Witness records joins and reports, in any order. A malformed event refuses them all.
	Witness = fsm.Command(2, command((*watch.Watch).Witness))
	// Tick moves time on, closes silent sessions and does a bounded share of expiry.
	// A serving shard needs one at least every few seconds, since a gap between
	// stamps of more than OutageGapMs is an outage.
	Tick = fsm.Command(tickCode, (*Shard).tick)
	// Seal fixes the inputs of those of the named windows that are still due.
	Seal = fsm.Command[*Shard, sealing.SealRequest, codec.Empty](sealCode, nil)
	// SealWithEarlier is Seal for windows of which some convert a scorer state of version 1.
	SealWithEarlier = fsm.Command[*Shard, sealing.SealWithEarlierRequest, codec.Empty](sealWithEarlierCode, nil).Since(model.Level3)
	// SealUnauditable is SealWithEarlier for windows of which some can have no audit.
	SealUnauditable = fsm.Command[*Shard, sealing.SealUnauditableRequest, codec.Empty](sealUnauditableCode, nil).Since(model.Level5)
	// SealPacked is Seal for windows whose priors the caller has chosen and packed.
	SealPacked = fsm.Command(197, command((*sealing.Sealer).SealPacked)).Since(model.Level(model.PackedPriors))
	// Accept takes findings. A chunk that is not the next of a sealed window is ignored.
	Accept = fsm.Command[*Shard, sealing.Chunks, codec.Empty](acceptCode, nil)
	// Cut returns the next batch for each member shard that has one.
	Cut = fsm.Command(6, command((*sealing.Sealer).Cut))
	// SetPolicy replaces the policy, unless its revision is not newer.
	SetPolicy = fsm.Command(7, (*Shard).setPolicy)
	// Assign records audits, and returns the IDs of those that the shard holds.
	Assign = fsm.Command(8, command((*watch.Watch).Assign))
	// ImportPeers lists peers that another tracker knew. Their counters are the
	// base and count nothing. A peer that has announced here is left alone.
	ImportPeers = fsm.Command(9, (*Shard).importPeers)
	// DeleteTorrent empties a torrent's peer list. Its open windows still finalize.
	DeleteTorrent = fsm.Command(10, (*Shard).deleteTorrent)
	// EraseMember drops a member's peer records, and with them its addresses.
	EraseMember = fsm.Command(11, (*Shard).eraseMember)
	// HoldOutbox keeps delivered batches for the length of a backup.
	HoldOutbox = fsm.Command(12, command((*sealing.Sealer).HoldOutbox))
	// RenewHold is HoldOutbox for a lease that is still in force. So no repeat of it can hide that the lease had lapsed.
	RenewHold = fsm.Command(231, command((*sealing.Sealer).RenewHold)).Since(model.Level(model.RenewedHolds))
	// Keep exempts recorded windows from retention, for good.
	Keep = fsm.Command(13, command((*sealing.Sealer).Keep))
	// Spill moves the findings for a member shard that does not answer to the archive, if they are many.
	Spill = fsm.Command(20, command((*sealing.Sealer).Spill))
)

// The queries.
var (
	// Scrape returns one Counts for each hash, zero for an unknown one.
	Scrape = fsm.Query(1, (*Shard).scrape)
	// Due lists windows that can be sealed: at most one per torrent, since each
	// needs its predecessor's scorer state.
	Due = fsm.LongQuery(2, longQuery((*sealing.Sealer).Due))
	// Sealed returns the inputs of windows that are sealed and not yet finalized.
	// The shard answers with bytes that it keeps encoded, through SealedEncoded.
	Sealed = fsm.Query[*Shard, sealing.SealedRequest, sealing.SealedInputs](sealedCode, nil)
	// ReadBacklog says how much is due, so that a host can spread the work.
	ReadBacklog = fsm.Query(10, query((*sealing.Sealer).Backlog))
	// Tasks lists a witness host's current assignments.
	Tasks = fsm.Query(4, query((*watch.Watch).Tasks))
	// Recorded pages through finalized windows, for Replay. The shard answers with stored bytes.
	Recorded = fsm.Query[*Shard, RecordedRequest, RecordedPage](recordedCode, nil)
	// Peers lists live peers. Witnesses are never among them.
	Peers = fsm.Query(6, (*Shard).peers)
	// Survey lists where audits could go, and what witnesses have spent.
	Survey = fsm.Query(40, query((*watch.Watch).Survey)).Since(model.Level2)
	// FindCandidates lists where some members could be audited, in order of member.
	FindCandidates = fsm.LongQuery(41, longQuery((*watch.Watch).FindCandidates)).Since(model.Level2)
	// WitnessHosts describes, in order of id, each machine's work in this shard.
	WitnessHosts = fsm.Query(9, query((*watch.Watch).WitnessHosts))
	// ReadStats describes the shard for operators.
	ReadStats = fsm.Query(7, (*Shard).stats)
	// ReadGauges is the part of that which takes no walk over the swarms.
	ReadGauges = fsm.Query(11, (*Shard).gauges)
	// Unspill returns the first spilled batch past a cursor.
	Unspill = fsm.Query(20, query((*sealing.Sealer).Unspill))
	// ReadBatch returns the batch past a cursor, of a run that is in memory.
	ReadBatch = fsm.Query(21, query((*sealing.Sealer).ReadBatch)).Since(model.Level(model.RunsOfUsage))
)

var table = fsm.NewTable[*Shard](
	Witness, Tick, fsm.Command(sealCode, command((*sealing.Sealer).Seal)), SealPacked, Cut, SetPolicy, Assign, ImportPeers, DeleteTorrent, EraseMember, HoldOutbox, RenewHold, Keep,
	TakeCensus, ReadHomeTime, NoteCensus, ExpectDownloads, ShardsWithoutDownloads,
	Split, AnnounceOverdue, handOver, takeOver, readSeeding, Spill, Unspill, ReadBatch, ReadMarks, OwesFindings, ReadGauges, ReadRetention,
	Scrape, Due, DueExcept, fsm.LongQuery(sealedCode, longQuery((*sealing.Sealer).SealedEncoded)), Tasks, fsm.Query(recordedCode, query((*sealing.Sealer).Recorded)),
	Peers, ReadStats, Survey, FindCandidates, FindSeeders, NoteWitnesses, ReadSpend, WitnessHosts,
	ReadChanges, ReadLeeching, ReserveSlot, ReleaseSlot, CutSpentTokens, ImportSnatches, ImportOnce, ListPeers, readRecordedPart,
	FindPeers, ListSightings, EndRestoredPeers,
	Unlist, NotePasskeyUse, ReadBacklog, WitnessFromTrace, RefusedHosts, ReadServedTime, ReadProgress, ReadScorerState, ReadScorerStates, NoteMovingIn, AssignInTime, NoteOverload, NoteShortage, SettleCharges,
	OfferCanaryPorts, RecordSightings, DecideHiddenDownloads, SuspectGhosts, CanaryTorrents, HiddenDownloads,
	screen, TasksWithLeft, ReadHostLoads, witnessLive,
	fsm.Command(acceptCode, command((*sealing.Sealer).Accept)).Reusing(func(s *Shard) sealing.Skimmed { return s.sealer.SpareSkimmed() }),
	fsm.Command(sealWithEarlierCode, command((*sealing.Sealer).SealWithEarlier)).Since(model.Level3),
	fsm.Command(sealUnauditableCode, command((*sealing.Sealer).SealUnauditable)).Since(model.Level5),
)

// part returns the shard's part of a type.
func part[P any](s *Shard) *P {
	for _, each := range [...]any{&s.watch, &s.sealer, &s.teller} {
		if p, fits := each.(*P); fits {
			return p
		}
	}
	panic("torrent: an operation of no part")
}

// command makes a method of a part one of the shard. query and longQuery do the same.
func command[P, Request, Reply any](f func(*P, fsm.Stamp, *Request) (Reply, error)) func(*Shard, fsm.Stamp, *Request) (Reply, error) {
	return func(s *Shard, at fsm.Stamp, request *Request) (Reply, error) { return f(part[P](s), at, request) }
}

func query[P, Request, Reply any](f func(*P, *Request) (Reply, error)) func(*Shard, *Request) (Reply, error) {
	return func(s *Shard, request *Request) (Reply, error) { return f(part[P](s), request) }
}

func longQuery[P, Request, Reply any](f func(*P, *Request) func() Reply) func(*Shard, *Request) func() Reply {
	return func(s *Shard, request *Request) func() Reply { return f(part[P](s), request) }
}
