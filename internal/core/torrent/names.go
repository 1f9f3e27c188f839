package torrent

import (
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/identity"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/sealing"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/torrent/watch"
)

// Callers import this package alone, so it has the names that its operations take from its parts.

// The messages of package swarms.
//
//nolint:revive // Each is documented where it is declared.
type (
	HotTorrent = swarms.HotTorrent
	ScanCursor = swarms.ScanCursor
)

// The messages of package identity.
//
//nolint:revive // Each is documented where it is declared.
type (
	Peer      = identity.Peer
	PeerState = identity.PeerState
)

// The limits of package identity.
const (
	RecordsPerMemberMax  = identity.RecordsPerMemberMax
	ReservationMs        = identity.ReservationMs
	SpareRecordsMax      = identity.SpareRecordsMax
	UnlistedPerMemberMax = identity.UnlistedPerMemberMax
)

// The limits of package peerlist.
const (
	AudienceMax          = peerlist.AudienceMax
	SeedersShownMax      = peerlist.SeedersShownMax
	SeedersShownRefillMs = peerlist.SeedersShownRefillMs
)

// The messages of package watch.
//
//nolint:revive // Each is documented where it is declared.
type (
	AssignmentIDs         = watch.AssignmentIDs
	Assignments           = watch.Assignments
	AuditableTorrents     = watch.AuditableTorrents
	CanarySightings       = watch.CanarySightings
	CanaryTorrentsRequest = watch.CanaryTorrentsRequest
	Candidate             = watch.Candidate
	CandidatesRequest     = watch.CandidatesRequest
	Crowd                 = watch.Crowd
	HiddenDecision        = watch.HiddenDecision
	HiddenDownloadList    = watch.HiddenDownloadList
	HostIDs               = watch.HostIDs
	HostLoads             = watch.HostLoads
	HostWork              = watch.HostWork
	Planned               = watch.Planned
	Seeder                = watch.Seeder
	Seeders               = watch.Seeders
	Spend                 = watch.Spend
	SpendRequest          = watch.SpendRequest
	Storm                 = watch.Storm
	Families              = watch.Families
	Debtor                = watch.Debtor
	Unaskable             = watch.Unaskable
	SpendReply            = watch.SpendReply
	SurveyReply           = watch.SurveyReply
	SurveyRequest         = watch.SurveyRequest
	Suspects              = watch.Suspects
	TaskList              = watch.TaskList
	TasksRequest          = watch.TasksRequest
	TracedEvents          = watch.TracedEvents
	WatchOrder            = watch.Order
	WitnessEvents         = watch.WitnessEvents
)

// The limits of package watch.
const (
	HiddenDownloadsMax = watch.HiddenDownloadsMax
	OpenSessionsMax    = watch.OpenSessionsMax
	SpendIntervals     = watch.SpendIntervals
)

// The messages of package sealing.
//
//nolint:revive // Each is documented where it is declared.
type (
	Bucket                 = sealing.Bucket
	Chunks                 = sealing.Chunks
	Cursors                = sealing.Cursors
	Deliveries             = sealing.Deliveries
	DueWindow              = sealing.DueWindow
	DueWindows             = sealing.DueWindows
	EarlierDownloads       = sealing.EarlierDownloads
	Lease                  = sealing.Lease
	OwedRequest            = sealing.OwedRequest
	Owing                  = sealing.Owing
	PackedSeal             = sealing.PackedSeal
	PackedSeals            = sealing.PackedSeals
	ProgressList           = sealing.ProgressList
	ProgressRequest        = sealing.ProgressRequest
	Refusals               = sealing.Refusals
	SealRequest            = sealing.SealRequest
	SealUnauditableRequest = sealing.SealUnauditableRequest
	SealWithEarlierRequest = sealing.SealWithEarlierRequest
	SealedInputs           = sealing.SealedInputs
	SealedRequest          = sealing.SealedRequest
	Shortage               = sealing.Shortage
	UnreadHistory          = sealing.UnreadHistory
	WindowIDs              = sealing.WindowIDs
	WindowProgress         = sealing.WindowProgress
)

// BucketOf returns a torrent's Bucket.
func BucketOf(hash model.InfoHash) Bucket { return sealing.BucketOf(hash) }

// CompareCandidates orders one member's candidates, the most telling first.
func CompareCandidates(a, b *Candidate, freshSinceMs int64) int {
	return watch.CompareCandidates(a, b, freshSinceMs)
}

// CheckWitnessEvent returns the *fsm.Refusal that a malformed event gets, so that a caller can refuse a request before any shard has applied part of it.
func CheckWitnessEvent(event *model.WitnessEvent, nowMs int64) error {
	return watch.CheckWitnessEvent(event, nowMs)
}
