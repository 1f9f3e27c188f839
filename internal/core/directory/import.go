package directory

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// chunkRows is how many rows one command imports. Announces wait for the lock
// while it is applied, which takes about a millisecond.
const chunkRows = 2500

// MemberRow adds a member, or gives a known one this passkey.
type MemberRow struct {
	Line    int // of the input, for messages
	ID      model.MemberID
	Passkey model.Passkey
	Rules   MemberRules
	Name    string // for ImportWhole; empty leaves it as it is
}

// MemberRules is what an import may say of a member, from level 2. Nil leaves a rule as it is.
type MemberRules struct {
	MultiplierChange
	CanLeech, Disabled *bool
	LimitsChange
}

// Code implements codec.Value.
func (r *MemberRules) Code(c *codec.Coder) {
	r.MultiplierChange.Code(c)
	codeChange(c, &r.CanLeech, codec.Bool)
	codeChange(c, &r.Disabled, codec.Bool)
	r.LimitsChange.Code(c)
}

// Code implements codec.Value.
func (r *MemberRow) Code(c *codec.Coder) {
	codec.Int(c, &r.Line)
	r.ID.Code(c)
	r.Passkey.Code(c)
}

// TorrentRow adds or updates a torrent. An uploaded file's size and piece length
// outrank the row's.
type TorrentRow struct {
	Line        int // of the input, for messages
	InfoHash    model.InfoHash
	SiteID      uint64 // zero leaves it as it is
	Size        int64
	PieceLength int64
	Freeleech   bool // from level 2, false leaves it as it is
	Rules       TorrentRules
	// These are for ImportWhole. Zero leaves them as they are.
	Name   string
	V2Hash *model.InfoHash
}

// TorrentRules is what an import may say of a torrent, from level 2. Zero leaves a rule as it is.
type TorrentRules struct {
	MultiplierChange
	Neutral      *bool
	Status       *Status
	EndFreeleech bool
	// Revive registers a deleted torrent again. Without it the row of one is passed over.
	Revive bool
	// Owner needs feature level 6.
	Owner *model.MemberID
}

// Code implements codec.Value.
func (r *TorrentRules) Code(c *codec.Coder) {
	r.MultiplierChange.Code(c)
	codeChange(c, &r.Neutral, codec.Bool)
	codeChange(c, &r.Status, codec.Uint[Status])
	owned := r.Owner != nil
	if codec.Flags(c, &r.EndFreeleech, &r.Revive, &owned); owned {
		codeChange(c, &r.Owner, codec.Uint[model.MemberID])
	} else if c.Decoding() {
		r.Owner = nil
	}
}

// Code implements codec.Value.
func (r *TorrentRow) Code(c *codec.Coder) {
	codec.Int(c, &r.Line)
	r.InfoHash.Code(c)
	codec.Uint(c, &r.SiteID)
	codec.Int(c, &r.Size)
	codec.Int(c, &r.PieceLength)
	codec.Bool(c, &r.Freeleech)
}

// Rows is an import.
type Rows struct {
	Members  []MemberRow
	Torrents []TorrentRow
	// Series is not coded with them. ImportWhole gives it to each chunk.
	Series Series
}

// Code implements codec.Value.
func (r *Rows) Code(c *codec.Coder) {
	codec.Slice(c, &r.Members)
	codec.Slice(c, &r.Torrents)
}

// HasRules reports whether any row needs level 2.
func (r *Rows) HasRules() bool {
	return slices.ContainsFunc(r.Members, func(row MemberRow) bool { return row.Rules != MemberRules{} }) ||
		slices.ContainsFunc(r.Torrents, func(row TorrentRow) bool { return row.Rules != TorrentRules{} })
}

// Import checks all the rows and then applies them in chunks, so that a bad row
// changes nothing and a large import stalls nobody. If it fails with
// fsm.ErrUnavailable some chunks may be in, and it can be run again.
func Import(caller fsm.Caller, act Act, rows *Rows) error {
	chunks := rows.chunks()
	if err := rows.checkChunks(caller, chunks); err != nil {
		return err
	}
	for i := range chunks {
		if _, err := importRows.Call(caller, fsm.Directory, new(chunkOf(act, chunks, i))); err != nil {
			return err
		}
	}
	return nil
}

// checkChunks leaves a single chunk to its own command.
func (r *Rows) checkChunks(caller fsm.Caller, chunks []Rows) error {
	if len(chunks) == 1 {
		return nil
	}
	if err := r.checkAgreement(); err != nil {
		return err
	}
	return overlapping(caller)(len(chunks), func(i int) error {
		_, err := checkRows.Call(caller, fsm.Directory, &chunks[i])
		return err
	})
}

// chunkOf gives each chunk an id of its own.
func chunkOf(act Act, chunks []Rows, i int) importChunk {
	if act.ID != 0 {
		act.ID += uint64(i)
	}
	return importChunk{act: act, rows: chunks[i], first: i == 0}
}

func (r *Rows) chunks() []Rows {
	if len(r.Members)+len(r.Torrents) <= chunkRows {
		return []Rows{*r}
	}
	var chunks []Rows
	for members := range slices.Chunk(r.Members, chunkRows) {
		chunks = append(chunks, Rows{Members: members})
	}
	for torrents := range slices.Chunk(r.Torrents, chunkRows) {
		chunks = append(chunks, Rows{Torrents: torrents})
	}
	return chunks
}

// checkAgreement refuses rows that contradict each other. Repeats are fine.
func (r *Rows) checkAgreement() error {
	byID := make(map[model.MemberID]int, len(r.Members))
	byPasskey := make(map[model.Passkey]int, len(r.Members))
	for i, row := range r.Members {
		if j, seen := byID[row.ID]; seen && r.Members[j].Passkey != row.Passkey {
			return fsm.Refuse(fsm.Invalid, "line %d: passkey: line %d gave member %d another one", row.Line, r.Members[j].Line, row.ID)
		}
		if j, seen := byPasskey[row.Passkey]; seen && r.Members[j].ID != row.ID {
			return fsm.Refuse(fsm.Invalid, "line %d: passkey: line %d gave it to member %d", row.Line, r.Members[j].Line, r.Members[j].ID)
		}
		byID[row.ID], byPasskey[row.Passkey] = i, i
	}
	byHash := make(map[model.InfoHash]int, len(r.Torrents))
	for i, row := range r.Torrents {
		if j, seen := byHash[row.InfoHash]; seen && (r.Torrents[j].Size != row.Size || r.Torrents[j].PieceLength != row.PieceLength) {
			return fsm.Refuse(fsm.Invalid, "line %d: size: line %d gave this torrent another size or piece_length", row.Line, r.Torrents[j].Line)
		}
		byHash[row.InfoHash] = i
	}
	return nil
}

var checkRows = fsm.Query(8, func(d *Directory, rows *Rows) (codec.Empty, error) {
	return codec.Empty{}, d.check(rows)
})

func (s *state) check(rows *Rows) error {
	for _, row := range rows.Members {
		if err := cmp.Or(s.checkPasskey(row.ID, row.Passkey), row.Rules.check(), row.Rules.checkLimits()); err != nil {
			return fsm.Refuse(fsm.Invalid, "line %d: %v", row.Line, err)
		}
	}
	for _, row := range rows.Torrents {
		if err := cmp.Or(checkShape(row.Size, row.PieceLength), row.Rules.check(), s.checkNotSecondHash(row.InfoHash)); err != nil {
			return fsm.Refuse(fsm.Invalid, "line %d: %v", row.Line, err)
		}
	}
	return nil
}

type importChunk struct {
	act   Act
	rows  Rows
	first bool // only an import's first chunk is logged
}

func (r *importChunk) Code(c *codec.Coder) {
	r.act.Code(c)
	r.rows.Code(c)
	codec.Bool(c, &r.first)
	if codec.Tail(c, r.rows.HasRules()) {
		for i := range r.rows.Members {
			r.rows.Members[i].Rules.Code(c)
		}
		for i := range r.rows.Torrents {
			r.rows.Torrents[i].Rules.Code(c)
		}
	}
}

var importRows = fsm.Command(1, func(d *Directory, at fsm.Stamp, r *importChunk) (codec.Empty, error) {
	if ended, refusal := d.outcomeOf(&r.act); ended {
		return codec.Empty{}, refusal
	}
	return codec.Empty{}, d.importChunk(at, r)
})

func (d *Directory) importChunk(at fsm.Stamp, r *importChunk) error {
	if err := cmp.Or(r.rows.checkAgreement(), d.check(&r.rows)); err != nil {
		return err
	}
	for i := range r.rows.Members {
		d.importMember(at, &r.rows.Members[i])
	}
	for i := range r.rows.Torrents {
		d.importTorrent(at, &r.rows.Torrents[i])
	}
	d.remember(at, r.act.ID)
	if r.first {
		d.record(at, r.act)
	}
	return nil
}

func (s *state) importMember(at fsm.Stamp, row *MemberRow) {
	defer s.watchAccess(row.ID, at.AtMs)()
	s.setPasskey(row.ID, row.Passkey)
	if s.policy.Follows(model.SiteRows) {
		member, _ := s.member(row.ID) // it was just added
		row.Rules.applyTo(&member.Multipliers)
		s.setLimits(member, row.Rules.appliedTo(member.Limits))
		change(&member.CanLeech, row.Rules.CanLeech)
		change(&member.Disabled, row.Rules.Disabled)
	}
}

func (s *state) importTorrent(at fsm.Stamp, row *TorrentRow) {
	rules := row.Rules
	if !s.policy.Follows(model.SiteRows) {
		rules = TorrentRules{EndFreeleech: true, Revive: true}
	}
	if s.deleted(row.InfoHash) && !rules.Revive {
		return
	}
	torrent := s.register(at, row.InfoHash)
	s.setSiteID(torrent, cmp.Or(row.SiteID, torrent.SiteID), at.AtMs)
	torrent.Freeleech = row.Freeleech || torrent.Freeleech && !rules.EndFreeleech
	rules.applyTo(&torrent.Multipliers)
	change(&torrent.Neutral, rules.Neutral)
	change(&torrent.Status, rules.Status)
	s.setOwner(torrent, rules.Owner)
	if !torrent.HasPieces() {
		torrent.Size, torrent.PieceLength = row.Size, row.PieceLength
	}
}
