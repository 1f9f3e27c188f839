package directory

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// ClientsMax limits each list of clients, which every announce walks.
	ClientsMax = 1000

	peersPerMemberMax       = 10_000
	periodMsMax             = 100 * 365 * model.DayMs
	defaultSpikeConvictions = 500
)

// Settings is the part of the operator's rules that no shard needs.
type Settings struct {
	// MovingIn turns "this passkey is not valid" and "unregistered torrent" into "try again".
	// That keeps members' tools from deleting torrents, a gain that was not measured. It is off because it
	// hides true refusals. Set it for a move; a restore does so itself. See journal/moving-in-rules.md.
	MovingIn bool `json:"moving_in"`
	Multipliers
	// Clients lists the allowed peer id prefixes. An empty list allows all.
	Clients []string `json:"clients"`
	// DeniedClients lists the prefixes that are refused, even if they are allowed.
	DeniedClients []string `json:"denied_clients"`
	// BestMultiplier has the largest upload and the smallest download percentage win, where they would be multiplied.
	// It gains only agreement with UNIT3D's tracker, and is off because other sites multiply. That site's bridge turns it on. See journal/bridge.md.
	BestMultiplier bool `json:"-"`
	Promotions
	// intervalFallsAtMs is when model.Policy.ShorterIntervalMs takes the place of the interval, or zero.
	intervalFallsAtMs int64
	// SpikeConvictions is how many convictions in a day pause further ones.
	SpikeConvictions int64 `json:"spike_convictions"`
	// ResumedAtMs is when convictions were last resumed. Staff have seen the
	// earlier ones, so those do not trip the switch again.
	ResumedAtMs int64 `json:"convictions_resumed_at"`
	// Loading turns every answer into "try again", since the rules and the peers may be incomplete. It ends with MovingIn.
	// Without it 40 of 40 seeders that came early lost their last upload. It is off because nobody is served
	// meanwhile. Set it for a move that imports peers. See journal/bugs/F88-the-move-serves-too-early.md.
	Loading bool `json:"loading"`
	// RestoredToMs is when the backup began from which the cluster was last restored, or zero.
	RestoredToMs int64 `json:"restored_to,omitempty" help:"When the backup began from which the cluster was last restored."`
	// These last until the move after a restore ends. They exist from feature level 5.
	UpFromBackup   bool `json:"up_percent_from_backup,omitempty" help:"The cluster is moving in after a restore, and nobody has set up_percent since."`
	DownFromBackup bool `json:"down_percent_from_backup,omitempty" help:"Likewise for down_percent."`
	// AfterRestore tells the move that a restore began from any later one.
	AfterRestore bool `json:"after_restore,omitempty" help:"Whether the cluster is in the move that its restore began."`
	// repeated reaches from a restored backup to the move's last change of a multiplier of download, or is zero. Today's
	// rules may no longer show that discount when a client is first heard.
	repeated model.Period
}

func defaultSettings() Settings {
	return Settings{Multipliers: plain(), SpikeConvictions: defaultSpikeConvictions}
}

// Code implements codec.Value.
func (s *Settings) Code(c *codec.Coder) {
	codec.Bool(c, &s.MovingIn)
	s.Multipliers.Code(c)
	codeStrings(c, &s.Clients)
	codec.Int(c, &s.SpikeConvictions)
	codec.Int(c, &s.ResumedAtMs)
	if c.AtLevel(2) {
		codeStrings(c, &s.DeniedClients)
		s.codeWithFlag(c, &s.BestMultiplier)
		codec.Int(c, &s.intervalFallsAtMs)
	}
	if c.AtLevel(3) {
		codec.Bool(c, &s.Loading)
	}
}

func codeStrings(c *codec.Coder, v *[]string) { codec.SliceOf(c, v, codec.String[string]) }

// Policy returns the local copy's policy. Its slice is shared and never changed.
func (d *Directory) Policy() model.Policy {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.policy
}

// Settings returns the local copy's settings. Their slice is shared and never changed.
func (d *Directory) Settings() Settings {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.settings
}

// RulesChange sets the fields of the policy and the settings that are not nil.
type RulesChange struct {
	Enforcement       *model.Enforcement
	ConvictionsPaused *bool
	AutomaticBans     *bool
	PeersPerMember    *int64
	HeldExpiryMs      *int64
	InputsKeptMs      *int64
	MovingIn          *bool
	MultiplierChange
	Clients          *[]string
	SpikeConvictions *int64
	Level2Rules
	// Loading needs feature level 3.
	Loading *bool
	// These need feature level 4.
	WitnessBudgetPPM, AllowancePercent, AllowanceBytes *int64
	// Lost needs feature level 5.
	Lost LostMultipliers
	// These need feature level 6.
	AllowanceFloorBytes *int64
	Promotions          PromotionsChange
	// KeepsPeers has Loading only close the cluster, and begin no load. It needs feature level 7.
	KeepsPeers bool
}

// Level2Rules is the part of a RulesChange that needs feature level 2.
type Level2Rules struct {
	DeniedClients  *[]string
	BestMultiplier *bool
	IntervalMs     *int64
	TransferFeed   *bool
}

// Code implements codec.Value.
func (r *RulesChange) Code(c *codec.Coder) {
	codeChange(c, &r.Enforcement, codec.String[model.Enforcement])
	codeChange(c, &r.ConvictionsPaused, codec.Bool)
	codeChange(c, &r.AutomaticBans, codec.Bool)
	codeChange(c, &r.PeersPerMember, codec.Int[int64])
	codeChange(c, &r.HeldExpiryMs, codec.Int[int64])
	codeChange(c, &r.InputsKeptMs, codec.Int[int64])
	codeChange(c, &r.MovingIn, codec.Bool)
	r.MultiplierChange.Code(c)
	codeChange(c, &r.Clients, codeStrings)
	codeChange(c, &r.SpikeConvictions, codec.Int[int64])
	promotions := r.Promotions != PromotionsChange{} || r.KeepsPeers
	floor := r.AllowanceFloorBytes != nil || promotions
	lost := r.Lost != LostMultipliers{} || floor
	allowance := r.AllowancePercent != nil || r.AllowanceBytes != nil || lost
	level4 := r.WitnessBudgetPPM != nil || allowance
	if codec.Tail(c, r.Level2Rules != Level2Rules{} || r.Loading != nil || level4) {
		codeChange(c, &r.DeniedClients, codeStrings)
		codeChange(c, &r.BestMultiplier, codec.Bool)
		codeChange(c, &r.IntervalMs, codec.Int[int64])
		codeChange(c, &r.TransferFeed, codec.Bool)
	}
	if codec.Tail(c, r.Loading != nil || level4) {
		codeChange(c, &r.Loading, codec.Bool)
	}
	if codec.Tail(c, level4) {
		codeChange(c, &r.WitnessBudgetPPM, codec.Int[int64])
	}
	if codec.Tail(c, allowance) {
		codeChange(c, &r.AllowancePercent, codec.Int[int64])
		codeChange(c, &r.AllowanceBytes, codec.Int[int64])
	}
	if codec.Tail(c, lost) {
		r.Lost.Code(c)
	}
	if codec.Tail(c, floor) {
		codeChange(c, &r.AllowanceFloorBytes, codec.Int[int64])
	}
	if codec.Tail(c, promotions) {
		r.Promotions.Code(c)
	}
	if codec.Tail(c, r.KeepsPeers) {
		codec.Bool(c, &r.KeepsPeers)
	}
}

// CheckAllowance checks the parts of an allowance that are not nil.
func CheckAllowance(percent, bytes, floorBytes *int64) error {
	return cmp.Or(
		checkRange("allowance_percent", percent, 0, model.AllowancePercentMax),
		checkRange("allowance_bytes", bytes, 0, model.AllowanceBytesMax),
		checkRange("allowance_floor_bytes", floorBytes, 0, model.AllowanceBytesMax),
	)
}

func checkPrefixes(field string, prefixes *[]string) error {
	if prefixes == nil {
		return nil
	}
	if len(*prefixes) > ClientsMax {
		return fsm.Refuse(fsm.Invalid, "%s: has more than %d prefixes", field, ClientsMax)
	}
	for _, prefix := range *prefixes {
		if prefix == "" || len(prefix) > len(model.PeerID{}) {
			return fsm.Refuse(fsm.Invalid, "%s: each prefix must have 1 to 20 bytes", field)
		}
	}
	return nil
}

func (r *RulesChange) check(policy *model.Policy) error {
	stages := []model.Enforcement{model.EnforceObserve, model.EnforceHold, model.EnforceConvict}
	if r.Enforcement != nil && !slices.Contains(stages, *r.Enforcement) {
		return fsm.Refuse(fsm.Invalid, "enforcement: must be observe, hold or convict")
	}
	if r.Loading != nil && *r.Loading && (r.MovingIn == nil || !*r.MovingIn) {
		return fsm.Refuse(fsm.Invalid, "loading: must be set together with moving_in")
	}
	if err := cmp.Or(checkPrefixes("clients", r.Clients), checkPrefixes("denied_clients", r.DeniedClients)); err != nil {
		return err
	}
	// Anything shorter than a window is surely seconds or days mistaken for milliseconds.
	if r.HeldExpiryMs != nil && *r.HeldExpiryMs != 0 {
		if err := checkRange("held_expiry_ms", r.HeldExpiryMs, policy.WindowMs, periodMsMax); err != nil {
			return err
		}
	}
	return cmp.Or(
		r.MultiplierChange.check(),
		r.Lost.check(),
		checkRange("owner_up_percent", r.Promotions.OwnerUpPercent, 0, PercentMax),
		checkRange("announce_interval_ms", r.IntervalMs, 1000, model.DayMs),
		checkRange("peers_per_member", r.PeersPerMember, 1, peersPerMemberMax),
		checkRange("inputs_kept_ms", r.InputsKeptMs, policy.WindowMs, periodMsMax),
		checkRange("spike_convictions", r.SpikeConvictions, 1, math.MaxInt32),
		checkRange("witness_budget_ppm", r.WitnessBudgetPPM, 0, model.WitnessBudgetPPMMax),
		CheckAllowance(r.AllowancePercent, r.AllowanceBytes, r.AllowanceFloorBytes),
	)
}

// ChangeRules changes the policy and the settings.
var ChangeRules = action(8, (*Directory).changeRules)

func (d *Directory) changeRules(at fsm.Stamp, r *RulesChange) error {
	if err := d.setRules(at, r); err != nil {
		return err
	}
	keepsPeers := r.KeepsPeers && d.policy.Follows(model.ClosingKeepsPeers)
	if r.Loading != nil && *r.Loading && !keepsPeers && d.policy.Follows(model.LoadsStartAfresh) {
		d.unlist(model.Unlisting{Loading: true, AtMs: at.AtMs})
	}
	return nil
}

// setRules begins no load, so an undo, which sets Loading with all the rest, drops no peers.
func (d *Directory) setRules(at fsm.Stamp, r *RulesChange) error {
	if err := r.check(&d.policy); err != nil {
		return err
	}
	d.repeatMultipliers(at, &r.Lost)
	before := d.policy
	change(&d.policy.Enforcement, r.Enforcement)
	change(&d.policy.ConvictionsPaused, r.ConvictionsPaused)
	change(&d.policy.AutomaticBans, r.AutomaticBans)
	change(&d.policy.PeersPerMember, r.PeersPerMember)
	change(&d.policy.HeldExpiryMs, r.HeldExpiryMs)
	change(&d.policy.InputsKeptMs, r.InputsKeptMs)
	change(&d.policy.TransferFeed, r.TransferFeed)
	d.policy.ChangeAllowance(r.AllowancePercent, r.AllowanceBytes, r.AllowanceFloorBytes)
	if r.WitnessBudgetPPM != nil {
		d.policy.SetWitnessBudget(*r.WitnessBudgetPPM)
	}
	if r.IntervalMs != nil {
		d.setInterval(*r.IntervalMs, at.AtMs)
	}
	if !slices.Equal(codec.Encode(&before), codec.Encode(&d.policy)) {
		d.policy.Revision++
	}
	if before.ConvictionsPaused && !d.policy.ConvictionsPaused {
		d.settings.ResumedAtMs, d.permits = at.AtMs, nil
	}
	change(&d.settings.MovingIn, r.MovingIn)
	change(&d.settings.Loading, r.Loading)
	d.settings.Loading = d.settings.Loading && d.settings.MovingIn
	d.settings.AfterRestore = d.settings.AfterRestore && d.settings.MovingIn
	r.applyTo(&d.settings.Multipliers)
	d.settings.UpFromBackup = d.settings.UpFromBackup && d.settings.MovingIn && r.UpPercent == nil
	d.settings.DownFromBackup = d.settings.DownFromBackup && d.settings.MovingIn && r.DownPercent == nil
	change(&d.settings.Clients, r.Clients)
	change(&d.settings.DeniedClients, r.DeniedClients)
	change(&d.settings.BestMultiplier, r.BestMultiplier)
	if d.policy.Follows(model.Promotions) {
		change(&d.settings.SiteReplaces, r.Promotions.SiteReplaces)
		change(&d.settings.OwnerUpPercent, r.Promotions.OwnerUpPercent)
	}
	change(&d.settings.SpikeConvictions, r.SpikeConvictions)
	return nil
}

// CompactHistory turns model.Policy.CompactHistory on.
var CompactHistory = action(24, func(d *Directory, _ fsm.Stamp, _ *codec.Empty) error {
	if !d.policy.CompactHistory {
		d.policy.CompactHistory = true
		d.policy.Revision++
	}
	return nil
})
