package directory

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The reasons to refuse an announce. Their text is meant for the member. Any of
// them may come from a lagging copy, so it is final only after a barrier.
var (
	// ErrMovingIn is to be answered with "try again", because members' tools
	// delete the torrents that a tracker calls unregistered.
	ErrMovingIn       = errors.New("the tracker is still loading members and torrents")
	ErrUnknownPasskey = errors.New("this passkey is not valid")
	ErrUnregistered   = errors.New("unregistered torrent")
	ErrDisabled       = errors.New("this account is disabled")
	ErrMayNotLeech    = errors.New("this account may seed but not download")
	ErrClient         = errors.New("this client is not on the allow list")
	ErrDeniedClient   = errors.New("this client is on the deny list")
	// ErrNotApproved is followed by the torrent's status.
	ErrNotApproved = errors.New("the site's moderators have not approved this torrent")
	// ErrHybrid answers the second announce that a client makes for a hybrid torrent.
	// It carries the same counters as the first, so it must not be counted.
	ErrHybrid = errors.New("this hybrid torrent is tracked by its v1 hash; all is well")
)

// Conditions is what the announce port has left to do for an authorized announce.
type Conditions struct {
	// DownloadSlots limits the torrents that the member leeches, if the announce is a leecher's.
	// Otherwise it is Unlimited.
	DownloadSlots int32
	// ReservesSlots says that the cluster has the commands for a download to reserve its slot with.
	ReservesSlots bool
	// LocatesDownloads says that its shards keep a census of downloads.
	LocatesDownloads bool
	// EndsToken asks, at feature level 2, for EndTokenAtSnatch once the announce is acknowledged. Each
	// of the peer's announces asks until that is done, so the command may be lost.
	EndsToken bool
	Traced    bool // as in the member's Limits
	// Warning, unless it is empty, goes with the acknowledgement.
	Warning string
}

// Authorize fills in an announce's Member and Terms, or says why it is refused. A
// refused one that is marked CountOnly must go to its shard before the client is told.
func (d *Directory) Authorize(a *model.Announce, passkey model.Passkey) (Conditions, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	a.CountOnly, a.OldPasskey, a.Authorization = false, false, model.Authorization{}
	conditions := Conditions{DownloadSlots: Unlimited, ReservesSlots: d.policy.Follows(model.OrderedAccess)}
	if !d.policy.Follows(model.SecondCounter) {
		a.UserAgent = model.UserAgent{} // a node of level 1 could not decode it
	}
	if !d.policy.Follows(model.OrderedAccess) {
		a.TrackerID, a.URL = model.TrackerID{}, 0 // nor one of level 2 these
	}
	if !d.policy.Follows(model.CountByProof) {
		a.Returned = model.Returned{} // nor one of level 3 this
	}
	err := d.authorize(&conditions, a, passkey)
	if err != nil && !d.settings.Loading && (!errors.Is(err, ErrMovingIn) || d.deleted(a.InfoHash)) {
		d.countOnly(a, passkey)
	}
	return conditions, err
}

func (d *Directory) authorize(conditions *Conditions, a *model.Announce, passkey model.Passkey) error {
	memberRow, torrentRow := d.rowsOf(&passkey, &a.InfoHash)
	member, err := d.memberAt(memberRow)
	if err != nil {
		return err
	}
	return d.admit(conditions, a, member, torrentRow)
}

// admit is authorize for a member who may use the tracker.
func (d *Directory) admit(conditions *Conditions, a *model.Announce, member *Member, torrentRow int) error {
	torrent, err := d.servedTorrent(a.InfoHash, torrentRow)
	if err != nil {
		return err
	}
	// A last announce is let through, since it carries bytes that nothing else will.
	if a.Event != model.EventStopped {
		if err := d.checkSender(a); err != nil {
			return err
		}
		leeches := a.Left > 0 && a.Event != model.EventPaused
		switch {
		case len(d.settings.Clients) > 0 && !hasPrefix(&a.PeerID, d.settings.Clients):
			return ErrClient
		case hasPrefix(&a.PeerID, d.settings.DeniedClients):
			return ErrDeniedClient
		case leeches && !member.CanLeech:
			return ErrMayNotLeech
		case leeches:
			conditions.DownloadSlots, conditions.LocatesDownloads = member.DownloadSlots, d.policy.Follows(model.SlotCensus)
		}
	}
	d.grant(a, member, &torrent, &member.Passkey)
	conditions.Traced, conditions.Warning = member.Traced, d.warningFor(member.ID)
	conditions.EndsToken = !d.policy.Follows(model.OrderedAccess) && a.Left == 0 && a.Downloaded > 0 && d.freeleechTokens[tokenKey{member.ID, a.InfoHash}].endsAtSnatch
	return nil
}

// grant fills in all that an announce takes from the directory.
func (s *state) grant(a *model.Announce, member *Member, torrent *Torrent, passkey *model.Passkey) {
	a.Member, a.Terms = member.ID, s.terms(member, torrent)
	if s.policy.Follows(model.OrderedAccess) {
		a.Authorization = s.authorization(member, torrent, passkey.Hash())
		s.takeTurn(a, torrent)
		a.Authorization.Private = torrent.Privacy == Private && a.Authorization.TurnAtMs == 0 && s.policy.Follows(model.Canaries)
	}
}

func (s *state) authorization(member *Member, torrent *Torrent, passkey model.PasskeyHash) model.Authorization {
	a := model.Authorization{
		Passkey: passkey, Unlisted: max(s.access.latest[tokenKey{member: member.ID}], s.access.latest[tokenKey{hash: torrent.InfoHash}]),
		SiteID: torrent.SiteID, MovingIn: s.settings.MovingIn || s.settings.repeated != model.Period{},
	}
	if token := s.freeleechTokens[tokenKey{member.ID, torrent.InfoHash}]; token.endsAtSnatch {
		a.Grant, a.DownPercent = token.number(), s.termsWithoutToken(member, torrent).DownPercent
	}
	return a
}

// AuthorizeImported is Authorize for a peer that another tracker knew, which names its member. One
// that would be refused is marked CountOnly. It reports false for a peer that must leave no record.
func (d *Directory) AuthorizeImported(a *model.Announce) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	member, noMember := d.member(a.Member)
	torrent, noTorrent := d.torrent(a.InfoHash)
	if noMember != nil || noTorrent != nil || member.Erased || torrent.Deleted || d.isSecondHash(a.InfoHash) {
		return false
	}
	if a.Event == model.EventCompleted {
		a.Event = model.EventNone // the other tracker has counted that snatch
	}
	refused := member.refused() || d.admit(new(Conditions), a, member, rowOrNone(d.rowOfHash(a.InfoHash))) != nil
	d.grant(a, member, torrent, &member.Passkey)
	a.CountOnly = refused && d.policy.Follows(model.SecondCounter)
	return !refused || a.CountOnly
}

// MemberOf returns the owner of a passkey who may use the tracker, for a scrape.
func (d *Directory) MemberOf(passkey model.Passkey) (model.MemberID, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	member, err := d.memberAt(rowOrNone(d.rowOfPasskey(passkey)))
	if err != nil {
		return 0, err
	}
	return member.ID, nil
}

// Serves returns nil if a torrent is registered, and otherwise the error that
// Authorize would.
func (d *Directory) Serves(hash model.InfoHash) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	_, err := d.servedTorrent(hash, rowOrNone(d.rowOfHash(hash)))
	return err
}

// Terms is Authorize for an announce that already names its member, such as one
// in a trace. It refuses only an unknown member or torrent, and a hybrid's second hash.
func (d *Directory) Terms(id model.MemberID, hash model.InfoHash) (model.Terms, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	member, err := d.member(id)
	if err != nil {
		return model.Terms{}, err
	}
	torrent, known := d.lookUp(hash)
	if !known {
		return model.Terms{}, errUnknownTorrent(hash)
	}
	if d.isSecondHash(hash) {
		return model.Terms{}, ErrHybrid
	}
	return d.terms(member, &torrent), nil
}

// memberAt takes a passkey's row, or -1.
func (s *state) memberAt(row int) (*Member, error) {
	switch {
	case s.settings.Loading, row < 0 && s.settings.MovingIn:
		return nil, ErrMovingIn
	case row < 0:
		return nil, ErrUnknownPasskey
	case s.members.peek(uint32(row)).refused():
		return nil, ErrDisabled
	}
	return s.members.peek(uint32(row)), nil
}

// servedTorrent takes a hash with its row, or with -1.
func (s *state) servedTorrent(hash model.InfoHash, row int) (Torrent, error) {
	if s.isSecondHash(hash) {
		v1 := s.hybrids[hash]
		_, err := s.servedRow(rowOrNone(s.rowOfHash(v1)))
		return Torrent{}, cmp.Or(err, ErrHybrid)
	}
	return s.servedRow(row)
}

func (s *state) servedRow(row int) (t Torrent, _ error) {
	if row >= 0 {
		t = s.torrents.get(uint32(row))
	}
	switch {
	case s.settings.MovingIn && (row < 0 || t.Deleted):
		return t, ErrMovingIn // a deleted one may have been uploaded again
	case row < 0:
		return t, ErrUnregistered
	case !t.Deleted && t.Status != Approved:
		return t, fmt.Errorf("%w: it is %s", ErrNotApproved, t.Status)
	case !t.Deleted:
		return t, nil
	case s.deletionReasons[t.InfoHash] == "":
		return t, ErrUnregistered
	}
	return t, fmt.Errorf("%w: %s", ErrUnregistered, s.deletionReasons[t.InfoHash])
}

func (s *state) terms(member *Member, torrent *Torrent) model.Terms {
	terms := s.termsWithoutToken(member, torrent)
	if _, token := s.freeleechTokens[tokenKey{member.ID, torrent.InfoHash}]; token {
		terms.DownPercent = 0
	}
	return terms
}

func (s *state) termsWithoutToken(member *Member, torrent *Torrent) model.Terms {
	terms := model.Terms{Size: torrent.Size, PieceLength: torrent.PieceLength, Padding: torrent.Padding, Revision: s.priceRevision(member, torrent)}
	if !torrent.HasPieces() && (model.Shape{Size: terms.Size, PieceLength: terms.PieceLength}) == model.UnknownShape {
		terms.Size = 0
	}
	if torrent.Neutral {
		return terms
	}
	terms.UpPercent, terms.DownPercent = s.multipliers(member, torrent)
	if torrent.Freeleech {
		terms.DownPercent = 0
	}
	return terms
}

// product combines three percentages into one. Nodes below feature level 3 can read only a whole one.
func (s *state) product(a, b, c uint16) model.Percent {
	exact := model.PercentOf(int64(a) * int64(b) * int64(c))
	if !s.policy.Follows(model.OrderedAccess) {
		return exact.Whole()
	}
	return exact
}

func hasPrefix(peer *model.PeerID, prefixes []string) bool {
	for _, prefix := range prefixes {
		if strings.HasPrefix(string(peer[:]), prefix) {
			return true
		}
	}
	return false
}
