package directory

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// accessLog keeps, for one horizon, which members have lost some access. It is empty
// below feature level 2.
type accessLog struct {
	unlistings model.Unlistings // for the torrent shards
	last       model.UnlistingNumber
	// oldPasskeys no longer open anything, but the last reports made with them count.
	oldPasskeys map[model.Passkey]oldPasskey
	// firstOfLevel4 is the number of the first unlisting under OneIdentityForAHybrid, or zero.
	firstOfLevel4 model.UnlistingNumber
	// horizon is kept from feature level 5.
	horizon HorizonStart
	// latest is the last of the unlistings for each member, and each torrent. It is no part of a snapshot.
	latest map[tokenKey]model.UnlistingNumber
}

type oldPasskey struct {
	member       model.MemberID
	replacedAtMs int64
}

func (o *oldPasskey) Code(c *codec.Coder) {
	o.member.Code(c)
	codec.Int(c, &o.replacedAtMs)
}

func (l *accessLog) Code(c *codec.Coder) {
	l.unlistings.Code(c)
	l.last.Code(c)
	codec.MapFunc(c, &l.oldPasskeys, func(a, b model.Passkey) int { return bytes.Compare(a[:], b[:]) },
		codeValue[model.Passkey], codeValue[oldPasskey])
	for i := 0; c.Decoding() && i < len(l.unlistings); i++ {
		l.index(&l.unlistings[i])
	}
}

func (l *accessLog) index(u *model.Unlisting) {
	if l.latest == nil {
		l.latest = map[tokenKey]model.UnlistingNumber{}
	}
	l.latest[tokenKey{u.Member, u.InfoHash}] = u.Number
}

// DeletedLately reports whether the local copy's unlistings have a deletion of the torrent.
func (d *Directory) DeletedLately(hash model.InfoHash) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.access.latest[tokenKey{hash: hash}] != 0
}

func (m *Member) refused() bool { return m.Disabled || m.Banned }

// watchAccess comes before a change to a member, and its result must be called after.
func (s *state) watchAccess(id model.MemberID, atMs int64) (changed func()) {
	row, known := s.rowOfID(id)
	if !known || !s.policy.Follows(model.SecondCounter) {
		return func() {}
	}
	was := *s.members.at(row)
	return func() {
		now, l := s.members.at(row), &s.access
		if was.Passkey != now.Passkey {
			if l.oldPasskeys == nil {
				l.oldPasskeys = map[model.Passkey]oldPasskey{}
			}
			l.oldPasskeys[was.Passkey] = oldPasskey{id, atMs}
		}
		all := was.Passkey != now.Passkey || now.refused() && !was.refused()
		if all || was.CanLeech && !now.CanLeech {
			s.unlist(model.Unlisting{Member: id, LeechersOnly: !all, AtMs: atMs})
		}
	}
}

// unlist numbers an unlisting and queues it for the torrent shards. Below level 3 they know no withdrawals.
func (s *state) unlist(u model.Unlisting) {
	switch {
	case s.policy.Follows(model.OrderedAccess):
		u.Number = model.UnlistingNumber(s.nextTicket(u.AtMs))
	case u.Withdraws():
		return
	default:
		u.Number = s.access.last + 1
	}
	if s.policy.Follows(model.OneIdentityForAHybrid) {
		s.access.firstOfLevel4 = cmp.Or(s.access.firstOfLevel4, u.Number)
	}
	s.access.last, s.access.unlistings = u.Number, append(s.access.unlistings, u)
	s.access.index(&u)
}

// hasExpired reports whether expire would change anything. Each old passkey has an unlisting of its age.
func (l *accessLog) hasExpired(cutoffMs int64) bool {
	return len(l.unlistings) > 0 && l.unlistings[0].AtMs < cutoffMs
}

func (l *accessLog) expire(cutoffMs int64) {
	if l.hasExpired(cutoffMs) {
		l.unlistings = slices.DeleteFunc(l.unlistings, func(u model.Unlisting) bool {
			if key := (tokenKey{u.Member, u.InfoHash}); u.AtMs < cutoffMs && l.latest[key] == u.Number {
				delete(l.latest, key)
			}
			return u.AtMs < cutoffMs
		})
		maps.DeleteFunc(l.oldPasskeys, func(_ model.Passkey, o oldPasskey) bool { return o.replacedAtMs < cutoffMs })
	}
}

func (l *accessLog) erase(member model.MemberID) {
	maps.DeleteFunc(l.oldPasskeys, func(_ model.Passkey, o oldPasskey) bool { return o.member == member })
}

// unlistingsMax keeps one command to a torrent shard short.
const unlistingsMax = 4096

// Unlistings returns, from the local copy, a page of those with a number above after.
func (d *Directory) Unlistings(after model.UnlistingNumber) model.Unlistings {
	d.mu.RLock()
	defer d.mu.RUnlock()
	all := d.access.unlistings
	first, _ := slices.BinarySearchFunc(all, after+1, func(u model.Unlisting, n model.UnlistingNumber) int { return cmp.Compare(u.Number, n) })
	return slices.Clone(all[first:min(len(all), first+unlistingsMax)])
}

// LastUnlisting returns the number of the local copy's newest unlisting.
func (d *Directory) LastUnlisting() model.UnlistingNumber {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.access.last
}

// countOnly prepares a refused announce to be counted all the same, if it names a member
// and a torrent.
func (s *state) countOnly(a *model.Announce, passkey model.Passkey) {
	row, current := s.rowOfPasskey(passkey)
	known := current
	if old, replaced := s.access.oldPasskeys[passkey]; replaced && !current {
		row, known = s.rowOfID(old.member)
	}
	torrent, registered := s.rowOfHash(a.InfoHash)
	if known && registered && s.policy.Follows(model.SecondCounter) && !s.isCountedElsewhere(a.InfoHash) {
		s.grant(a, s.members.at(row), new(s.torrents.get(torrent)), &passkey)
		a.CountOnly, a.OldPasskey = true, !current
	}
}
