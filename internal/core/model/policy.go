package model

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

// Enforcement is how far verdicts reach.
type Enforcement string

// The stages of enforcement.
const (
	EnforceObserve Enforcement = "observe" // credit every claim, and only record verdicts
	EnforceHold    Enforcement = "hold"    // hold doubtful credit, and convict nobody
	EnforceConvict Enforcement = "convict"
)

// Policy is the operator's rules. The directory owns it, and each shard gets a
// copy through its own log.
type Policy struct {
	// Revision rises with every change, so a shard can ignore an older copy.
	Revision   uint64 `json:"revision"`
	WindowMs   int64  `json:"window_ms"`
	IntervalMs int64  `json:"interval_ms"`
	// ShorterIntervalMs, unless zero, is what clients are told while IntervalMs, by which windows
	// fall due and peers lapse, waits for all of them to have heard it.
	ShorterIntervalMs int64 `json:"-"`
	// Members is at least the size of the community, among which the risk of a
	// wrong conviction is divided.
	Members           int64       `json:"members"`
	Enforcement       Enforcement `json:"enforcement"`
	ConvictionsPaused bool        `json:"convictions_paused"`
	// AutomaticBans spares staff the approval of each ban, a gain that was not measured. It is off because
	// the bound on false convictions rests on assumptions. Turn it on once staff have checked enough
	// of the site's own cases. See journal/conviction.md and journal/operator-walk.md.
	AutomaticBans bool `json:"automatic_bans"`
	// PeersPerMember limits one member's live peers on one torrent.
	PeersPerMember int64 `json:"peers_per_member"`
	// HeldExpiryMs forfeits bytes that were held this long. Zero keeps them held.
	// It closes old cases, a gain that was not measured. It is off because late backing cannot pay forfeited
	// bytes. Set it if the site wants a last date for held bytes. See journal/late-backing.md.
	HeldExpiryMs int64 `json:"held_expiry_ms"`
	// InputsKeptMs is how long a finalized window can be replayed.
	InputsKeptMs int64 `json:"inputs_kept_ms"`
	// RevokedHosts lists, in rising order, the machines whose evidence is void.
	RevokedHosts []HostID `json:"revoked_machines"`
	// CompactHistory has the shards store history in the packed formats, and send
	// seeding time less often. The first release lacks it, so a cluster of that
	// release turns it on once every node is upgraded. It is never turned off.
	// It takes a day's history from 2.1 GB to 0.9, and is on in every later cluster. See journal/disk-a-day.md.
	CompactHistory bool `json:"compact_history"`
	// TransferFeed has the member shards keep transfers for the feed, which give a site its totals by
	// member and torrent. It is off because they take a week of disk, whose size was not measured. Turn it
	// on for a consumer that keeps such totals; a bridge does so itself. See journal/peer-changes.md.
	TransferFeed bool `json:"transfer_feed"`
	// ExtraWitnessPPM is by how much the operator has changed WitnessBudget from its default.
	ExtraWitnessPPM int64 `json:"-"`
	// ExtraAllowance is the same for Allowance.
	ExtraAllowance Allowance `json:"-"`
	// Level is the feature level, or zero for Level1. See Has.
	Level Level `json:"feature_level,omitempty"`
}

// DayMs is one day.
const DayMs = 24 * 60 * 60 * 1000

// DefaultPolicy returns the rules of a new cluster.
func DefaultPolicy(windowMs, intervalMs int64) Policy {
	return Policy{
		Revision: 1, WindowMs: windowMs, IntervalMs: intervalMs, Members: 1,
		Enforcement: EnforceConvict, PeersPerMember: 64, InputsKeptMs: 180 * DayMs, CompactHistory: true, Level: LevelMax,
	}
}

// Code implements codec.Value.
func (p *Policy) Code(c *codec.Coder) {
	codec.Uint(c, &p.Revision)
	codec.Int(c, &p.WindowMs)
	codec.Int(c, &p.IntervalMs)
	codec.Int(c, &p.Members)
	codec.String(c, &p.Enforcement)
	codec.Bool(c, &p.ConvictionsPaused)
	// A policy of Level1 keeps its first encoding, from which a cluster's identity is derived.
	leveled, shortening, budgeted := p.Has(Level2), p.ShorterIntervalMs != 0, p.ExtraWitnessPPM != 0
	allowanceSet, floorSet := p.ExtraAllowance != Allowance{}, p.ExtraAllowance.FloorBytes != 0
	codec.Flags(c, &p.AutomaticBans, &p.CompactHistory, &leveled, &p.TransferFeed, &shortening, &budgeted, &allowanceSet, &floorSet)
	if c.Decoding() {
		p.ExtraAllowance = Allowance{}
	}
	if allowanceSet {
		p.ExtraAllowance.codeLimits(c)
	}
	if floorSet {
		codec.Int(c, &p.ExtraAllowance.FloorBytes)
	}
	if budgeted {
		codec.Int(c, &p.ExtraWitnessPPM)
	} else if c.Decoding() {
		p.ExtraWitnessPPM = 0
	}
	if shortening {
		codec.Int(c, &p.ShorterIntervalMs)
	} else if c.Decoding() {
		p.ShorterIntervalMs = 0
	}
	codec.Int(c, &p.PeersPerMember)
	codec.Int(c, &p.HeldExpiryMs)
	codec.Int(c, &p.InputsKeptMs)
	codec.SliceOf(c, &p.RevokedHosts, codec.Uint[HostID])
	if !leveled {
		if c.Decoding() {
			p.Level = 0
		}
		return
	}
	codec.Uint(c, &p.Level)
	if p.Level > LevelMax {
		c.FailTooNew("the policy has feature level %d, and this build has %d", p.Level, LevelMax)
	}
}

// Revokes reports whether a witness host's evidence is void.
func (p *Policy) Revokes(host HostID) bool { return slices.Contains(p.RevokedHosts, host) }

// AnnounceIntervalMs is the interval that clients are told, before jitter.
func (p *Policy) AnnounceIntervalMs() int64 { return cmp.Or(p.ShorterIntervalMs, p.IntervalMs) }

// LongestToldMs is the most that jitter makes of AnnounceIntervalMs.
func (p *Policy) LongestToldMs() int64 { return p.AnnounceIntervalMs() + p.AnnounceIntervalMs()/10 }

// LongestIntervalMs is the most that jitter makes of the interval.
func (p *Policy) LongestIntervalMs() int64 { return p.IntervalMs + p.IntervalMs/10 }

// GraceMs is the longest that a request may take to arrive for the first time.
func (p *Policy) GraceMs() int64 { return p.IntervalMs / 6 }

// DueAfterMs is how long after its end a window's counterparties have had time
// to announce.
func (p *Policy) DueAfterMs() int64 { return p.LongestIntervalMs() + p.GraceMs() }

// DeadlineAfterMs is how long a due window waits for missing witness reports.
func (p *Policy) DeadlineAfterMs() int64 { return 2 * max(p.WindowMs, p.IntervalMs) }

// HorizonMs is how long a silent peer's record is kept, and so how long
// counting stays exactly-once.
func (p *Policy) HorizonMs() int64 { return max(3*DayMs, 8*p.IntervalMs) }
