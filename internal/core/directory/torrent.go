package directory

import (
	"cmp"
	"maps"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Torrent is a registered torrent. A deleted one keeps its row, so that members
// can be told why it went.
type Torrent struct {
	InfoHash    model.InfoHash      `json:"info_hash"`
	revision    model.PriceRevision // of its multipliers
	SiteID      uint64              `json:"site_id,omitempty"` // the site's own number for it
	Size        int64               `json:"size"`
	PieceLength int64               `json:"piece_length"`
	AddedAtMs   int64               `json:"added_at"`
	File        uint64              `json:"-"` // numbers its info dictionary in the archive, or is zero
	Owner       model.MemberID      `json:"owner,omitempty" help:"The member who gets the site's owner_up_percent on it."`
	Multipliers
	Freeleech bool   `json:"freeleech"`
	Neutral   bool   `json:"neutral"`
	Deleted   bool   `json:"deleted"`
	Status    Status `json:"status" help:"approved, pending, rejected or postponed. Only an approved torrent is served."`
	// Privacy is what its file says. It is unknown without a file, and below level 2.
	Privacy Privacy `json:"-"`
	// Padding is the part of Size that pad files take. It is unknown without a file, and below level 5.
	Padding int64 `json:"-"`
}

// Code implements codec.Value.
func (t *Torrent) Code(c *codec.Coder) {
	t.InfoHash.Code(c)
	codec.Uint(c, &t.SiteID)
	codec.Int(c, &t.Size)
	codec.Int(c, &t.PieceLength)
	codec.Int(c, &t.AddedAtMs)
	codec.Uint(c, &t.File)
	t.Multipliers.Code(c)
	padded, revised, owned := t.Padding != 0, t.revision != 0, t.Owner != 0
	if codec.Flags(c, &t.Freeleech, &padded, &revised, &owned); padded {
		codec.Int(c, &t.Padding)
	} else if c.Decoding() {
		t.Padding = 0
	}
	t.revision.CodeIf(c, revised)
	if owned {
		t.Owner.Code(c)
	} else if c.Decoding() {
		t.Owner = 0
	}
	t.Status.codeWithFlag(c, &t.Neutral)
	codeFlagAndPrivacy(c, &t.Deleted, &t.Privacy)
}

// HasPieces reports whether witnesses can fetch the torrent's piece hashes.
func (t *Torrent) HasPieces() bool { return t.File != 0 }

// RegisteredAtMs returns the time after which no deletion has ended the torrent. For a deleted one that is the end of time.
func (d *Directory) RegisteredAtMs(hash model.InfoHash) int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	t, known := d.lookUp(hash)
	if !known {
		return 0
	}
	if t.Deleted {
		return math.MaxInt64
	}
	return d.servedSinceMs(&t)
}

// Torrent returns a torrent from the local copy and, if it was deleted, the reason.
func (d *Directory) Torrent(hash model.InfoHash) (_ Torrent, deletionReason string, _ error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	torrent, known := d.lookUp(hash)
	if !known {
		return Torrent{}, "", errUnknownTorrent(hash)
	}
	return torrent, d.deletionReasons[hash], nil
}

// Knows reports whether the local copy has a torrent under this hash, even a deleted one.
func (d *Directory) Knows(hash model.InfoHash) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	_, known := d.rowOfHash(hash)
	_, hybrid := d.hybrids[hash]
	return known || hybrid
}

// Size returns how many members and torrents the local copy has, apart from the erased and the deleted.
func (d *Directory) Size() (members, torrents int) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.byPasskey.len(), d.torrents.rows - len(d.deletionReasons)
}

func errUnknownTorrent(hash model.InfoHash) error {
	return fsm.Refuse(fsm.NotFound, "unknown torrent %s", hash)
}

// lookUp returns a copy of a torrent's row.
func (s *state) lookUp(hash model.InfoHash) (_ Torrent, known bool) {
	row, known := s.rowOfHash(hash)
	if !known {
		return Torrent{}, false
	}
	return s.torrents.get(row), true
}

// torrent returns a torrent's row, for a command to change.
func (s *state) torrent(hash model.InfoHash) (*Torrent, error) {
	row, known := s.rowOfHash(hash)
	if !known {
		return nil, errUnknownTorrent(hash)
	}
	return s.torrents.at(row), nil
}

func (s *state) deleted(hash model.InfoHash) bool {
	torrent, _ := s.lookUp(hash)
	return torrent.Deleted
}

// register returns a torrent's row, after adding it or undoing its deletion.
func (s *state) register(at fsm.Stamp, hash model.InfoHash) *Torrent {
	row, known := s.rowOfHash(hash)
	if !known {
		row = s.torrents.add(Torrent{InfoHash: hash, AddedAtMs: at.AtMs, Multipliers: plain()})
		s.byHash.add(hashOf(hash[:]), row)
	}
	t := s.torrents.at(row)
	if t.Deleted && s.policy.Follows(model.SiteRows) {
		// To the site a second upload is a new torrent, with a new id and none of the old rules.
		s.setSiteID(t, 0, at.AtMs)
		*t = Torrent{InfoHash: hash, revision: t.revision, AddedAtMs: at.AtMs, Multipliers: plain()}
		maps.DeleteFunc(s.freeleechTokens, func(key tokenKey, _ tokenTerms) bool { return key.hash == hash })
	}
	t.Deleted = false
	delete(s.deletionReasons, hash)
	return t
}

// Torrents is a list of torrents.
type Torrents = codec.List[Torrent, *Torrent]

// Hashes is a list of info hashes.
type Hashes = codec.List[model.InfoHash, *model.InfoHash]

// LookupTorrents returns, in the order asked, those of the torrents that are served.
var LookupTorrents = fsm.Query(4, func(d *Directory, hashes *Hashes) (Torrents, error) {
	var found Torrents
	for _, hash := range *hashes {
		if torrent, known := d.lookUp(hash); known && !torrent.Deleted {
			found = append(found, torrent)
		}
	}
	return found, nil
})

// ListTorrents pages through all torrents, deleted ones too, in order of arrival.
var ListTorrents = fsm.Query(5, func(d *Directory, page *Page) (Torrents, error) {
	return list(page, d.torrents.rows, d.torrents.get), nil
})

// TorrentChange sets the fields that are not nil.
type TorrentChange struct {
	InfoHash model.InfoHash
	SiteID   *uint64
	MultiplierChange
	Freeleech *bool
	Neutral   *bool
	Status    *Status
	// Owner needs feature level 6. Zero is nobody.
	Owner *model.MemberID
}

// Code implements codec.Value.
func (t *TorrentChange) Code(c *codec.Coder) {
	t.InfoHash.Code(c)
	codeChange(c, &t.SiteID, codec.Uint[uint64])
	t.MultiplierChange.Code(c)
	codeChange(c, &t.Freeleech, codec.Bool)
	codeChange(c, &t.Neutral, codec.Bool)
	if codec.Tail(c, t.Status != nil || t.Owner != nil) {
		codeChange(c, &t.Status, codec.Uint[Status])
	}
	if codec.Tail(c, t.Owner != nil) {
		codeChange(c, &t.Owner, codec.Uint[model.MemberID])
	}
}

// ChangeTorrent changes a registered torrent.
var ChangeTorrent = action(4, func(d *Directory, at fsm.Stamp, r *TorrentChange) error {
	torrent, err := d.torrent(r.InfoHash)
	if err := cmp.Or(err, r.check()); err != nil {
		return err
	}
	r.applyTo(&torrent.Multipliers)
	if r.SiteID != nil {
		d.setSiteID(torrent, *r.SiteID, at.AtMs)
	}
	change(&torrent.Freeleech, r.Freeleech)
	change(&torrent.Neutral, r.Neutral)
	change(&torrent.Status, r.Status)
	d.setOwner(torrent, r.Owner)
	return nil
})

func (s *state) setOwner(t *Torrent, owner *model.MemberID) {
	if s.policy.Follows(model.Promotions) {
		change(&t.Owner, owner)
	}
}

// Deletion unregisters a torrent. Members' clients show the reason.
type Deletion struct {
	InfoHash model.InfoHash
	Reason   string
}

// Code implements codec.Value.
func (r *Deletion) Code(c *codec.Coder) {
	r.InfoHash.Code(c)
	codec.String(c, &r.Reason)
}

// DeleteTorrent unregisters a torrent and drops its info dictionary.
var DeleteTorrent = action(5, func(d *Directory, at fsm.Stamp, r *Deletion) error {
	torrent, err := d.torrent(r.InfoHash)
	if err := cmp.Or(err, CheckText("reason", r.Reason, 0, ReasonBytesMax)); err != nil {
		return err
	}
	d.deleteTorrent(at, torrent, r.Reason)
	return nil
})

func (d *Directory) deleteTorrent(at fsm.Stamp, torrent *Torrent, reason string) {
	if torrent.HasPieces() {
		d.archive.DeleteRange(fsm.Key(filePrefix, torrent.File), fsm.Key(filePrefix, torrent.File+1))
	}
	torrent.File, torrent.Deleted, torrent.Privacy = 0, true, PrivacyUnknown
	d.deletionReasons[torrent.InfoHash] = reason
	d.noteWritten(at.AtMs, TorrentSubject(torrent.InfoHash))
	d.unlist(model.Unlisting{InfoHash: torrent.InfoHash, Deleted: true, AtMs: at.AtMs})
}
