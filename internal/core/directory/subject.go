package directory

import (
	"fmt"
	"strconv"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Subject is a member, a torrent or, if it is zero, the policy and the settings.
type Subject struct {
	Member   model.MemberID `json:"member,omitempty"`
	InfoHash model.InfoHash `json:"info_hash,omitzero"`
	// isTorrent tells the torrent whose hash is all zeros from the settings.
	isTorrent bool
}

// TorrentSubject names a torrent.
func TorrentSubject(hash model.InfoHash) Subject { return Subject{InfoHash: hash, isTorrent: true} }

// IsTorrent reports whether it is a torrent.
func (s Subject) IsTorrent() bool { return s.isTorrent }

// Code implements codec.Value.
func (s *Subject) Code(c *codec.Coder) {
	if codec.Bool(c, &s.isTorrent); s.isTorrent {
		s.InfoHash.Code(c)
	} else {
		s.Member.Code(c)
	}
}

// values is a copy of what can be set for one subject. Only the part for its kind is used.
type values struct {
	exists  bool // false for an erased member too
	member  Member
	torrent Torrent
	name    string
	rules   RulesChange // with every field set
}

func (s *state) valuesOf(subject Subject) (v values) {
	if row, known := s.rowOfHash(subject.InfoHash); subject.isTorrent && known {
		return values{exists: true, torrent: s.torrents.get(row), name: string(s.torrentNames.of(row))}
	}
	if row, known := s.rowOfID(subject.Member); known {
		return values{exists: !s.members.at(row).Erased, member: *s.members.at(row), name: string(s.memberNames.of(row))}
	}
	if subject != (Subject{}) {
		return v
	}
	p, set := s.policy, s.settings
	return values{exists: true, rules: RulesChange{
		Enforcement: &p.Enforcement, ConvictionsPaused: &p.ConvictionsPaused, AutomaticBans: &p.AutomaticBans, PeersPerMember: &p.PeersPerMember,
		HeldExpiryMs: &p.HeldExpiryMs, InputsKeptMs: &p.InputsKeptMs, MovingIn: &set.MovingIn, Loading: &set.Loading,
		MultiplierChange: MultiplierChange{&set.UpPercent, &set.DownPercent}, Clients: &set.Clients, SpikeConvictions: &set.SpikeConvictions,
		Level2Rules:      Level2Rules{&set.DeniedClients, &set.BestMultiplier, new(p.AnnounceIntervalMs()), &p.TransferFeed},
		WitnessBudgetPPM: new(p.WitnessBudget()), AllowancePercent: new(p.Allowance().Percent), AllowanceBytes: new(p.Allowance().Bytes),
		AllowanceFloorBytes: new(p.Allowance().FloorBytes), Promotions: PromotionsChange{&set.SiteReplaces, &set.OwnerUpPercent},
	}}
}

// field is one of a subject's values, under the name that the API gives it.
type field struct {
	name  string
	value any // a pointer into values
}

// The fields that need more than copying.
const (
	fieldPasskey, fieldName     = "passkey", "name"
	fieldDisabled, fieldDeleted = "disabled", "deleted"
	fieldInterval               = "announce_interval_ms"
)

func (v *values) fields(of Subject) []field {
	switch m, t, r := &v.member, &v.torrent, &v.rules; {
	case of.isTorrent:
		return []field{
			{fieldDeleted, &t.Deleted}, {fieldName, &v.name}, {"site_id", &t.SiteID}, {"size", &t.Size}, {"piece_length", &t.PieceLength},
			{"up_percent", &t.UpPercent}, {"down_percent", &t.DownPercent}, {"freeleech", &t.Freeleech}, {"neutral", &t.Neutral}, {"status", &t.Status},
			{"owner", (*uint64)(&t.Owner)},
		}
	case of.Member != 0:
		return []field{
			{fieldPasskey, &m.Passkey}, {fieldName, &v.name}, {"up_percent", &m.UpPercent}, {"down_percent", &m.DownPercent},
			{"can_leech", &m.CanLeech}, {fieldDisabled, &m.Disabled}, {"download_slots", &m.DownloadSlots}, {"hide_address", &m.HideAddress},
		}
	default:
		return []field{
			{"enforcement", r.Enforcement}, {"convictions_paused", r.ConvictionsPaused}, {"automatic_bans", r.AutomaticBans},
			{"spike_convictions", r.SpikeConvictions}, {"held_expiry_ms", r.HeldExpiryMs}, {"inputs_kept_ms", r.InputsKeptMs},
			{"moving_in", r.MovingIn}, {"loading", r.Loading}, {"up_percent", r.UpPercent}, {"down_percent", r.DownPercent},
			{"best_multiplier", r.BestMultiplier}, {"clients", r.Clients}, {"denied_clients", r.DeniedClients},
			{"peers_per_member", r.PeersPerMember}, {fieldInterval, r.IntervalMs}, {"transfer_feed", r.TransferFeed},
			{"witness_budget_ppm", r.WitnessBudgetPPM}, {"allowance_percent", r.AllowancePercent}, {"allowance_bytes", r.AllowanceBytes},
			{"allowance_floor_bytes", r.AllowanceFloorBytes}, {"site_replaces", r.Promotions.SiteReplaces}, {"owner_up_percent", r.Promotions.OwnerUpPercent},
		}
	}
}

// text is stored in the audit log, so its form must not change.
func (f field) text() string {
	switch v := f.value.(type) {
	case *string:
		return *v
	case *model.Enforcement:
		return string(*v)
	case *model.Passkey:
		return string(v[:])
	case *Status:
		return v.String()
	case *[]string:
		return fmt.Sprintf("%+q", *v)
	case *bool:
		return strconv.FormatBool(*v)
	case *uint16:
		return strconv.Itoa(int(*v))
	case *int32:
		return strconv.Itoa(int(*v))
	case *int64:
		return strconv.FormatInt(*v, 10)
	case *uint64:
		return strconv.FormatUint(*v, 10)
	}
	panic("directory: field " + f.name + " has no text form")
}

// set is the inverse of text. It makes the best of any other text.
func (f field) set(text string) {
	switch v := f.value.(type) {
	case *string:
		*v = text
	case *model.Passkey:
		copy(v[:], text)
	case *Status:
		_ = v.UnmarshalText([]byte(text))
	case *[]string:
		*v = nil
		for text != "" {
			quoted, err := strconv.QuotedPrefix(text[1:]) // after the bracket or a space
			if err != nil {
				break
			}
			item, _ := strconv.Unquote(quoted)
			*v, text = append(*v, item), text[1+len(quoted):]
		}
	default:
		_, _ = fmt.Sscan(text, v)
	}
}

// store is the inverse of valuesOf, for a subject that exists. It keeps any value that could not be set today.
func (d *Directory) store(at fsm.Stamp, subject Subject, v *values) error {
	switch {
	case subject.isTorrent:
		t, _ := d.torrent(subject.InfoHash)
		d.setSiteID(t, v.torrent.SiteID, at.AtMs)
		t.Multipliers, t.Freeleech, t.Neutral, t.Status = v.torrent.Multipliers, v.torrent.Freeleech, v.torrent.Neutral, v.torrent.Status
		t.Owner = v.torrent.Owner
		if t.HasPieces() {
			break // its file says what its size is, and that the site wants it
		}
		t.Size, t.PieceLength = v.torrent.Size, v.torrent.PieceLength
		if v.torrent.Deleted && !t.Deleted {
			d.deleteTorrent(at, t, reasonUndone)
		} else if !v.torrent.Deleted && d.deletionReasons[t.InfoHash] == reasonUndone {
			d.revive(at.AtMs, t)
		}
	case subject.Member != 0:
		defer d.watchAccess(subject.Member, at.AtMs)()
		m, _ := d.member(subject.Member)
		m.Multipliers, m.CanLeech, m.Disabled = v.member.Multipliers, v.member.CanLeech, v.member.Disabled
		d.setLimits(m, v.member.Limits)
		if d.checkPasskey(m.ID, v.member.Passkey) == nil {
			d.setPasskey(m.ID, v.member.Passkey)
		}
	default:
		*v.rules.Loading = *v.rules.Loading && *v.rules.MovingIn
		// A multiplier that stays as it is may still be the backup's.
		if *v.rules.UpPercent == d.settings.UpPercent {
			v.rules.UpPercent = nil
		}
		if *v.rules.DownPercent == d.settings.DownPercent {
			v.rules.DownPercent = nil
		}
		return d.setRules(at, &v.rules)
	}
	d.setNames(Names{{subject.Member, subject.InfoHash, v.name}})
	return nil
}

// Edit is one value that an act changed. The Field "added" stands for a whole new row.
type Edit struct {
	Subject
	Field string `json:"field" help:"The value's name, or added for a new member or torrent."`
	Old   string `json:"old"`
	New   string `json:"new"`
}

// FieldAdded is the Field of a new row.
const FieldAdded = "added"

// Code implements codec.Value.
func (e *Edit) Code(c *codec.Coder) {
	e.Subject.Code(c)
	codec.String(c, &e.Field)
	codec.String(c, &e.Old)
	codec.String(c, &e.New)
}

// Shown returns the edit without a passkey or a member's name.
func (e Edit) Shown() Edit {
	if e.Member != 0 && (e.Field == fieldPasskey || e.Field == fieldName) {
		e.Old, e.New = "(hidden)", "(hidden)"
	}
	return e
}

func editsBetween(subject Subject, was, is values) (edits []Edit) {
	if !was.exists {
		return []Edit{{Subject: subject, Field: FieldAdded}}
	}
	now := is.fields(subject)
	for i, f := range was.fields(subject) {
		if before, after := f.text(), now[i].text(); before != after {
			edits = append(edits, Edit{subject, f.name, before, after})
		}
	}
	return edits
}
