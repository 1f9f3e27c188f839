package directory

import (
	"cmp"
	"maps"
	"math"
	"math/bits"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Member is an account. Its passkey is the only personal datum here.
type Member struct {
	ID      model.MemberID `json:"id"`
	Passkey model.Passkey  `json:"-"`
	Multipliers
	CanLeech bool `json:"can_leech"`
	Disabled bool `json:"disabled"` // by the site
	Banned   bool `json:"banned"`   // by staff
	Erased   bool `json:"erased"`
	Limits
	revision model.PriceRevision // of its multipliers
}

// Code implements codec.Value.
func (m *Member) Code(c *codec.Coder) {
	m.ID.Code(c)
	m.Passkey.Code(c)
	m.Multipliers.Code(c)
	revised := m.revision != 0
	codec.Flags(c, &m.CanLeech, &revised)
	m.revision.CodeIf(c, revised)
	codec.Bool(c, &m.Disabled)
	codec.Bool(c, &m.Banned)
	m.codeWithFlag(c, &m.Erased)
}

// Member returns an account from the local copy.
func (d *Directory) Member(id model.MemberID) (Member, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	member, err := d.member(id)
	if err != nil {
		return Member{}, err
	}
	return *member, nil
}

func (s *state) member(id model.MemberID) (*Member, error) {
	row, known := s.rowOfID(id)
	if !known {
		return nil, fsm.Refuse(fsm.NotFound, "unknown member %d", id)
	}
	return s.members.at(row), nil
}

// Members is a page of accounts.
type Members = codec.List[Member, *Member]

// ListMembers pages through the accounts in order of arrival.
var ListMembers = fsm.Query(3, func(d *Directory, page *Page) (Members, error) {
	return list(page, d.members.rows, d.members.get), nil
})

// MemberChange sets the fields that are not nil. With a passkey it also adds an
// unknown member.
type MemberChange struct {
	ID      model.MemberID
	Passkey *model.Passkey
	MultiplierChange
	CanLeech *bool
	Disabled *bool
	Banned   *bool
	LimitsChange
}

// Code implements codec.Value.
func (m *MemberChange) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Optional(c, &m.Passkey)
	m.MultiplierChange.Code(c)
	codeChange(c, &m.CanLeech, codec.Bool)
	codeChange(c, &m.Disabled, codec.Bool)
	codeChange(c, &m.Banned, codec.Bool)
	if codec.Tail(c, m.LimitsChange != LimitsChange{}) {
		m.LimitsChange.Code(c)
	}
}

// ChangeMember adds or changes an account.
var ChangeMember = action(2, func(d *Directory, at fsm.Stamp, r *MemberChange) error {
	defer d.watchAccess(r.ID, at.AtMs)()
	if err := cmp.Or(r.check(), r.checkLimits()); err != nil {
		return err
	}
	if r.Passkey != nil {
		if err := d.checkPasskey(r.ID, *r.Passkey); err != nil {
			return err
		}
		d.setPasskey(r.ID, *r.Passkey)
	}
	member, err := d.member(r.ID)
	if err != nil {
		return err
	}
	r.applyTo(&member.Multipliers)
	d.setLimits(member, r.appliedTo(member.Limits))
	change(&member.CanLeech, r.CanLeech)
	change(&member.Disabled, r.Disabled)
	if r.Banned != nil {
		d.setBanned(member, *r.Banned)
	}
	return nil
})

// EraseMember forgets a member's passkey and tokens for good. The id stays,
// because history names members by id.
var EraseMember = action(3, func(d *Directory, at fsm.Stamp, id *model.MemberID) error {
	member, err := d.member(*id)
	if err != nil || member.Erased {
		return err
	}
	row, _ := d.rowOfID(*id)
	d.byPasskey.remove(hashOf(member.Passkey[:]), row)
	member.Passkey, member.Erased = model.Passkey{}, true
	d.access.erase(*id)
	d.eraseEdits(*id)
	d.unlist(model.Unlisting{Member: *id, Erased: true, AtMs: at.AtMs})
	d.memberNames.set(row, "")
	d.memberNames.compact()
	maps.DeleteFunc(d.freeleechTokens, func(key tokenKey, _ tokenTerms) bool { return key.member == *id })
	d.spent.erase(*id)
	d.casework.erase(*id)
	return nil
})

func (s *state) checkPasskey(id model.MemberID, passkey model.Passkey) error {
	if id == 0 || id > math.MaxInt64 {
		return fsm.Refuse(fsm.Invalid, "id: must be from 1 to %d", int64(math.MaxInt64))
	}
	if row, taken := s.rowOfPasskey(passkey); taken && s.members.at(row).ID != id {
		return fsm.Refuse(fsm.Invalid, "passkey: already belongs to member %d", s.members.at(row).ID)
	}
	if row, known := s.rowOfID(id); known && s.members.at(row).Erased {
		return fsm.Refuse(fsm.Invalid, "id: member %d was erased, and its id cannot be used again", id)
	}
	return nil
}

// setPasskey adds the member if it is new. The caller has run checkPasskey.
func (s *state) setPasskey(id model.MemberID, passkey model.Passkey) {
	row, known := s.rowOfID(id)
	if known {
		s.byPasskey.remove(hashOf(s.members.at(row).Passkey[:]), row)
	} else {
		row = s.members.add(Member{ID: id, Multipliers: plain(), CanLeech: true, Limits: Limits{DownloadSlots: Unlimited}})
		s.byID.add(hashOfID(id), row)
		s.countMembers()
	}
	s.members.at(row).Passkey = passkey
	s.byPasskey.add(hashOf(passkey[:]), row)
}

// countMembers keeps Policy.Members at or above the number of members. Every
// revision is copied to every shard, so it rises in steps of up to a quarter.
func (s *state) countMembers() {
	count := uint64(s.members.rows)
	if int64(count) <= s.policy.Members {
		return
	}
	step := uint64(1) << max(0, bits.Len64(count)-3)
	s.policy.Members = int64((count + step - 1) / step * step)
	s.policy.Revision++
}
