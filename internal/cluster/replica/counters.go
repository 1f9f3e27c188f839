package replica

import "slices"

// counter names an event. The fault simulator requires that each rare one happens.
type counter uint8

const (
	commandsServed counter = iota
	queriesServed
	entriesProposed
	framesSent
	requestsRefused
	batchesShed
	batchesResent
	batchesTimedOut
	attemptsFenced
	messagesRejected
	stampsCorrected
	electionsWon
	quorumsLost
	commitsLearned
	handovers
	snapshotsTaken
	snapshotsInstalled
	snapshotSendsFailed
	loadsSkipped
	logsReleased
	logsReadBack
	clearedByRestartMarker
	clearedByPeers
	clearedByMajority
	clearedByPartner
	clearedByVouch
	splitsApplied
	stubsStarted
	fencesSent
	askedTwice
	incarnationsSuperseded
	floorsSet
	floorsLowered
	votesRefusedByFloor
	oldByRestartMarker
	oldByMatch
	oldByHeartbeat
	damagedReplicas
	removedReplicas
	replicasDropped
	learnersAdded
	learnersPromoted
	learnersRemoved
	swapsEnded
	votersDemoted
	votersRemoved
	votersSuspended
	votersReinstated
	waivedForALoss
	waivedByOperator
	nodesMarked
	nodesFoundSick
	leadersDeposed
	checksumsTaken
	counterCount
)

var counterNames = [counterCount]string{
	commandsServed:         "commands_served",
	queriesServed:          "queries_served",
	entriesProposed:        "entries_proposed",
	framesSent:             "frames_sent",
	requestsRefused:        "requests_refused",
	batchesShed:            "batches_shed",
	batchesResent:          "batches_resent",
	batchesTimedOut:        "batches_timed_out",
	attemptsFenced:         "attempts_fenced",
	messagesRejected:       "messages_rejected",
	stampsCorrected:        "stamps_corrected",
	electionsWon:           "elections_won",
	quorumsLost:            "quorums_lost",
	commitsLearned:         "commits_learned",
	handovers:              "handovers",
	snapshotsTaken:         "snapshots_taken",
	snapshotsInstalled:     "snapshots_installed",
	snapshotSendsFailed:    "snapshot_sends_failed",
	loadsSkipped:           "loads_skipped",
	logsReleased:           "logs_released",
	logsReadBack:           "logs_read_back",
	clearedByRestartMarker: "cleared_by_proof",
	clearedByPeers:         "cleared_by_peers",
	clearedByMajority:      "cleared_by_majority",
	clearedByPartner:       "cleared_by_partner",
	askedTwice:             "asked_twice",
	incarnationsSuperseded: "incarnations_superseded",
	fencesSent:             "fences_sent",
	clearedByVouch:         "cleared_by_vouch",
	splitsApplied:          "splits_applied",
	stubsStarted:           "splits_missed",
	floorsLowered:          "floors_lowered",
	floorsSet:              "floors_set",
	votesRefusedByFloor:    "votes_refused_by_floor",
	oldByRestartMarker:     "old_by_proof",
	oldByMatch:             "old_by_match",
	oldByHeartbeat:         "old_by_heartbeat",
	damagedReplicas:        "damaged_replicas",
	removedReplicas:        "removed_replicas",
	replicasDropped:        "replicas_dropped",
	learnersAdded:          "learners_added",
	learnersPromoted:       "learners_promoted",
	learnersRemoved:        "learners_removed",
	swapsEnded:             "swaps_ended",
	checksumsTaken:         "checksums_taken",
	votersDemoted:          "voters_demoted",
	votersRemoved:          "voters_removed",
	votersSuspended:        "voters_suspended",
	votersReinstated:       "voters_reinstated",
	waivedForALoss:         "waived_for_a_loss",
	waivedByOperator:       "waived_by_operator",
	nodesFoundSick:         "nodes_found_sick",
	leadersDeposed:         "leaders_deposed",
	nodesMarked:            "nodes_marked",
}

type counters [counterCount]uint64

// Count returns the sum of the Counters with the given names.
func (h *Host) Count(names ...string) (sum uint64) {
	for _, name := range names {
		if event := slices.Index(counterNames[:], name); event >= 0 {
			sum += h.counters[event]
		}
	}
	return sum
}

// Counters returns how often each event has happened since the node started.
func (h *Host) Counters() map[string]uint64 {
	counts := make(map[string]uint64, counterCount)
	for event, name := range counterNames {
		counts[name] = h.counters[event]
	}
	return counts
}
