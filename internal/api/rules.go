package api

import (
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Rules is the operator's policy and the site's settings.
type Rules struct {
	model.Policy
	directory.Settings
}

// GetRules reads the rules.
var GetRules = operation("rules.get", "GET /v1/policy", ScopeRead, "The policy and the site's settings.",
	func(c call, _ *None) (Rules, error) { return c.rules(), nil })

func (s *Service) rules() Rules { return Rules{s.Directory.Policy(), s.Directory.Settings()} }

func (c call) changeRules(change *directory.RulesChange) (Rules, error) {
	err := do(c, directory.ChangeRules, change)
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
	Percentages
	Clients        *[]string `json:"clients" help:"The allowed peer id prefixes, such as -qB5,-TR4. An empty list allows every client."`
	PeersPerMember *int64    `json:"peers_per_member" help:"The most listed peers of one member on one torrent. One more takes the place of the stalest."`
}

// ChangeSettings changes what the site decides.
var ChangeSettings = operation("rules.change_settings", "PATCH /v1/settings", ScopeManage,
	"Change moving-in mode, the sitewide multipliers, the client allow list or the peer limit.",
	func(c call, r *SettingsChange) (ChangedRules, error) {
		if r.Clients != nil {
			// The space in "-qB5, -TR4" would lock every Transmission out.
			for i, prefix := range *r.Clients {
				(*r.Clients)[i] = strings.TrimSpace(prefix)
			}
		}
		return c.changedRules(do(c, directory.ChangeRules, &directory.RulesChange{
			MovingIn: r.MovingIn, MultiplierChange: directory.MultiplierChange(r.Percentages), Clients: r.Clients, PeersPerMember: r.PeersPerMember,
		}))
	})

// PolicyChange sets the fields that are given.
type PolicyChange struct {
	Enforcement      *model.Enforcement `json:"enforcement" help:"observe, hold or convict."`
	AutomaticBans    *bool              `json:"automatic_bans" help:"Whether a conviction bans without staff's approval."`
	SpikeConvictions *int64             `json:"spike_convictions" help:"How many convictions in 24 hours pause further ones."`
	HeldExpiryMs     *int64             `json:"held_expiry_ms" help:"Forfeit bytes that were held this long. 0 keeps them held."`
	InputsKeptMs     *int64             `json:"inputs_kept_ms" help:"How long a finalized window can be replayed."`
	CompactHistory   bool               `json:"compact_history" help:"For a cluster of the first release, once every node is upgraded. It cannot be undone."`
}

// ChangePolicy changes how far verdicts reach.
var ChangePolicy = operation("rules.change_policy", "PATCH /v1/policy", ScopeAdmin, "Change enforcement, bans, the spike limit or retention.",
	func(c call, r *PolicyChange) (Rules, error) {
		rules, err := c.changeRules(&directory.RulesChange{
			Enforcement: r.Enforcement, AutomaticBans: r.AutomaticBans, SpikeConvictions: r.SpikeConvictions,
			HeldExpiryMs: r.HeldExpiryMs, InputsKeptMs: r.InputsKeptMs,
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

// pause tells the member shards at once, where other changes wait for their housekeeping.
func (c call) pause(paused bool) error {
	if err := do(c, directory.ChangeRules, &directory.RulesChange{ConvictionsPaused: &paused}); err != nil {
		return err
	}
	_, err := callEach(c.Service, c.Layout.MemberGroups(), ledger.SetPolicy, new(c.Directory.Policy()))
	return err
}
