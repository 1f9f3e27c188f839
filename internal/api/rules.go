package api

import (
	"cmp"

	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Rules is the operator's policy and the site's settings.
type Rules struct {
	model.Policy
	directory.Settings
	model.Allowance
	MultiplierRule     string `json:"multipliers" help:"product, best or replace."`
	AnnounceIntervalMs int64  `json:"announce_interval_ms" help:"What clients are told. When it falls, interval_ms follows once they have all heard it."`
	WitnessBudgetPPM   int64  `json:"witness_budget_ppm" help:"What storage audits may take, in millionths of what members download."`
	// Lineage is absent from a cluster that had members below feature level 7.
	Lineage directory.Lineage `json:"lineage,omitempty" help:"A number that only the clusters that are restored from this one's backups share with it."`
}

// GetRules reads the rules.
var GetRules = operation("rules.get", "GET /v1/policy", ScopeRead, "The policy and the site's settings.",
	func(c call, _ *None) (Rules, error) { return c.rules(), nil }, in(noRoom))

// The ways to combine the multipliers of the site, the member and the torrent.
const (
	MultipliersProduct = "product"
	MultipliersBest    = "best"
	MultipliersReplace = "replace"
)

func (s *Service) rules() Rules {
	rules := Rules{Policy: s.Directory.Policy(), Settings: s.Directory.Settings(), MultiplierRule: MultipliersProduct, Lineage: s.Directory.Lineage()}
	rules.AnnounceIntervalMs, rules.WitnessBudgetPPM = rules.Policy.AnnounceIntervalMs(), rules.WitnessBudget()
	rules.Allowance = rules.Policy.Allowance()
	if rules.BestMultiplier {
		rules.MultiplierRule = MultipliersBest
	} else if rules.SiteReplaces {
		rules.MultiplierRule = MultipliersReplace
	}
	return rules
}

func (c call) changeRules(change *directory.RulesChange) (Rules, error) {
	err := do(c, directory.ChangeRules, change)
	if err == nil {
		err = c.tellLedgers()
	}
	return c.rules(), err
}

// ChangedRules is the rules after a change. They need the scope read.
type ChangedRules struct {
	Done
	*Rules
}

func (c call) changedRules(err error) (ChangedRules, error) {
	changed := ChangedRules{Done: Done{OK: err == nil}}
	if c.who.Can(ScopeRead) {
		changed.Rules = new(c.rules())
	}
	return changed, err
}

// SettingsChange sets the fields that are given.
type SettingsChange struct {
	MovingIn *bool `json:"moving_in" help:"While set, unknown passkeys and torrents get \"try again\"."`
	Loading  *bool `json:"loading" help:"Set with moving_in, it has every announce told to try again, and drops the imported peers that have not announced. It ends with the move."`
	// Leaving is for a site that goes back. See journal/bugs/J51-leaving-ends-imported-peers.md.
	Leaving bool `json:"leaving,omitempty" help:"Set with loading, it only closes the cluster, and the imported peers stay."`
	// EarlierTotalsApplied is off because a site that starts to read the feed pays all that it finds. See journal/bugs/R18-move-into-a-used-cluster.md.
	EarlierTotalsApplied *bool              `json:"earlier_totals_applied,omitempty" help:"Allows loading in a cluster that has counted bytes. The site must not add those totals again."`
	Enforcement          *model.Enforcement `json:"enforcement,omitempty" help:"The stage with which a site moves in: observe, hold or convict. Once the cluster has counted bytes, this needs the scope admin."`
	Percentages
	Clients            *[]string `json:"clients" help:"The allowed peer id prefixes, such as -qB5,-TR4. An empty list allows every client."`
	PeersPerMember     *int64    `json:"peers_per_member" help:"The most listed peers of one member on one torrent. One more takes the place of the stalest."`
	DeniedClients      *[]string `json:"denied_clients" help:"The peer id prefixes that are refused, even if they are allowed."`
	Multipliers        *string   `json:"multipliers" help:"product multiplies the site's, the member's and the torrent's. best takes the largest for upload and the smallest for download. replace is product, but the site's take the place of the torrent's unless both are 100."`
	OwnerUpPercent     *uint16   `json:"owner_up_percent,omitempty" help:"The least that the site's and a torrent's multipliers together give its owner for upload."`
	AnnounceIntervalMs *int64    `json:"announce_interval_ms" help:"How often clients announce, from 1,000 to 86,400,000."`
	TransferFeed       *bool     `json:"transfer_feed" help:"Whether the feed has transfers, which give totals by member and torrent."`
	// These are for a program that repeats what a restore has lost, while staff may be doing the same.
	LostUpPercent       *uint16 `json:"lost_up_percent,omitempty" help:"During a restore's move, sets up_percent unless someone has set it since the restore."`
	LostDownPercent     *uint16 `json:"lost_down_percent,omitempty" help:"Likewise for down_percent."`
	LostDiscountPercent *uint16 `json:"lost_discount_percent,omitempty" help:"Has no effect from feature level 6, at which a download across a restore is free."`
}

// trimPrefixes is there because the space in "-qB5, -TR4" would lock every Transmission out, as would a file's byte order mark.
func trimPrefixes(prefixes *[]string) *[]string {
	if prefixes != nil {
		for i, prefix := range *prefixes {
			(*prefixes)[i] = strings.TrimSpace(strings.TrimPrefix(prefix, "\uFEFF"))
		}
	}
	return prefixes
}

// promotionsOf is empty below their feature level, since an older node could not decode them.
func (s *Service) promotionsOf(r *SettingsChange) (change directory.PromotionsChange, _ error) {
	replaces := r.Multipliers != nil && *r.Multipliers == MultipliersReplace
	if r.Multipliers != nil && !replaces && *r.Multipliers != MultipliersProduct && *r.Multipliers != MultipliersBest {
		return change, invalid("multipliers", "must be product, best or replace")
	}
	switch tooOld := s.needRule(model.Promotions); {
	case tooOld != nil && (replaces || r.OwnerUpPercent != nil):
		return change, tooOld
	case tooOld == nil && r.Multipliers != nil:
		change.SiteReplaces = &replaces
	}
	change.OwnerUpPercent = r.OwnerUpPercent
	return change, nil
}

// ChangeSettings changes what the site decides.
var ChangeSettings = operation("rules.change_settings", "PATCH /v1/settings", ScopeManage,
	"Change moving-in mode, the sitewide multipliers, the client lists, the peer limit, the interval or the feed.",
	func(c call, r *SettingsChange) (ChangedRules, error) {
		later := directory.Level2Rules{DeniedClients: trimPrefixes(r.DeniedClients), IntervalMs: r.AnnounceIntervalMs, TransferFeed: r.TransferFeed}
		promotions, err := c.promotionsOf(r)
		if err != nil {
			return ChangedRules{}, err
		}
		if r.Multipliers != nil {
			later.BestMultiplier = new(*r.Multipliers == MultipliersBest)
		}
		lost := directory.LostMultipliers{
			MultiplierChange: directory.MultiplierChange{UpPercent: r.LostUpPercent, DownPercent: r.LostDownPercent}, Discount: r.LostDiscountPercent,
		}
		if err := c.needRule(model.RepeatedDiscounts); err != nil && lost != (directory.LostMultipliers{}) {
			return ChangedRules{}, err
		}
		if err := c.needRule(model.ClosingKeepsPeers); err != nil && r.Leaving {
			return ChangedRules{}, err
		}
		loads := r.Loading != nil && *r.Loading && !r.Leaving
		if loads && (r.EarlierTotalsApplied == nil || !*r.EarlierTotalsApplied) {
			if err := c.checkUnused(); err != nil {
				return ChangedRules{}, err
			}
		}
		if err := c.admitEnforcement(r.Enforcement); err != nil {
			return ChangedRules{}, err
		}
		err = do(c, directory.ChangeRules, &directory.RulesChange{
			Enforcement: r.Enforcement, MovingIn: r.MovingIn, Loading: r.Loading, MultiplierChange: directory.MultiplierChange(r.Percentages), Clients: trimPrefixes(r.Clients),
			PeersPerMember: r.PeersPerMember, Level2Rules: later, Lost: lost, Promotions: promotions, KeepsPeers: r.Leaving,
		})
		if err == nil && loads {
			err = c.voidEarlierPeers()
		}
		if err == nil && (r.TransferFeed != nil || r.Enforcement != nil) {
			err = c.tellLedgers() // or the first transfers would be missed
		}
		return c.changedRules(err)
	})

// PolicyChange sets the fields that are given.
type PolicyChange struct {
	Enforcement         *model.Enforcement `json:"enforcement" help:"observe, hold or convict."`
	AutomaticBans       *bool              `json:"automatic_bans" help:"Whether a conviction bans without staff's approval."`
	SpikeConvictions    *int64             `json:"spike_convictions" help:"How many convictions in 24 hours pause further ones."`
	HeldExpiryMs        *int64             `json:"held_expiry_ms" help:"Forfeit bytes that were held this long. 0 keeps them held."`
	InputsKeptMs        *int64             `json:"inputs_kept_ms" help:"How long a finalized window can be replayed."`
	WitnessBudgetPPM    *int64             `json:"witness_budget_ppm" help:"What storage audits may take, in millionths of what members download. The default is 2,500, and 0 stops them."`
	AllowancePercent    *int64             `json:"allowance_percent" help:"The most that the allowance pays, in percent of a member's backed upload. The default is 10."`
	AllowanceBytes      *int64             `json:"allowance_bytes" help:"The most that it pays a member in any 30 days. The default is 10 GiB."`
	AllowanceFloorBytes *int64             `json:"allowance_floor_bytes" help:"What a member's first good piece adds to that percentage, once for life. The default is 2 GiB."`
	CompactHistory      bool               `json:"compact_history" help:"For a cluster of the first release, once every node is upgraded. It cannot be undone."`
}

// ChangePolicy changes how far verdicts reach.
var ChangePolicy = operation("rules.change_policy", "PATCH /v1/policy", ScopeAdmin, "Change enforcement, bans, the spike limit, retention, the allowance or the witness budget.",
	func(c call, r *PolicyChange) (Rules, error) {
		if r.WitnessBudgetPPM != nil && !new(c.Directory.Policy()).Follows(model.StorageAudits) {
			return Rules{}, fsm.Refuse(fsm.Conflict, "witness_budget_ppm: needs feature level 4, which the cluster has once every node is upgraded")
		}
		if err := c.needRule(model.OperatorsTools); err != nil && cmp.Or(r.AllowancePercent, r.AllowanceBytes) != nil {
			return Rules{}, err
		}
		if err := c.needRule(model.AllowanceFloor); err != nil && r.AllowanceFloorBytes != nil {
			return Rules{}, err
		}
		rules, err := c.changeRules(&directory.RulesChange{
			Enforcement: r.Enforcement, AutomaticBans: r.AutomaticBans, SpikeConvictions: r.SpikeConvictions,
			HeldExpiryMs: r.HeldExpiryMs, InputsKeptMs: r.InputsKeptMs, WitnessBudgetPPM: r.WitnessBudgetPPM,
			AllowancePercent: r.AllowancePercent, AllowanceBytes: r.AllowanceBytes, AllowanceFloorBytes: r.AllowanceFloorBytes,
		})
		if err != nil || !r.CompactHistory {
			return rules, err
		}
		// The call is in the audit log now, and its act would pass for a repeat.
		err = do(call{Service: c.Service}, directory.CompactHistory, &codec.Empty{})
		return c.rules(), err
	})

// Pause is the position of the switch.
type Pause struct {
	Paused bool `json:"paused" required:""`
}

// PauseConvictions throws the switch.
var PauseConvictions = operation("rules.pause", "PUT /v1/convictions", ScopeModerate, "Pause or resume convictions. Evidence still accumulates.",
	func(c call, r *Pause) (ChangedRules, error) { return c.changedRules(c.pause(r.Paused)) })

func (c call) pause(paused bool) error {
	if err := do(c, directory.ChangeRules, &directory.RulesChange{ConvictionsPaused: &paused}); err != nil {
		return err
	}
	return c.tellLedgers()
}

// tellLedgers gives the member shards the policy at once, where it would wait for their housekeeping.
// One that is down gets it ahead of its next batch.
func (s *Service) tellLedgers() error {
	_, _, err := callServing(s, s.Layout.MemberGroups(), ledger.SetPolicy, new(s.Directory.Policy()))
	return err
}
