package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// soleEndpointMs is how long a passkey must have been used from one endpoint alone for its trials to convict
// at once at feature level 2: 90 days, and the day by which a torrent shard's word of an endpoint can be behind.
// From level 3 no time is enough, since the other endpoint may be an owner's who has been away since.
const soleEndpointMs = 91 * model.DayMs

// passkeyUseRow is what closed audits need to know of a member beside its evidence. It is no
// part of the member's history: a step records the conviction.PasskeyUse that it was judged with.
type passkeyUseRow struct {
	member model.MemberID
	// endpoint holds keyed hashes of the last address and port that any of the member's passkeys
	// was used from. otherAtMs is when a different one was last seen, or zero.
	endpoint  outbox.Endpoint
	otherAtMs int64
	// numbered is the number of its latest trial, which was assigned at triedAtMs.
	numbered  uint64
	triedAtMs int64
	// uploadedAtMs is when it last claimed upload.
	uploadedAtMs int64
	// usableAtMs is when its last usable trial came.
	usableAtMs int64
	own        ownAddresses
	// trialsPinned is the place in its history up to which no trial's window is left to be pinned.
	trialsPinned Position
}

// sole reports whether the member's passkeys have only ever been used from one address and port.
func (r *passkeyUseRow) sole() bool { return r.endpoint.Port != 0 && r.otherAtMs == 0 }

// owned reports whether, beyond that, the site has confirmed that address.
func (r *passkeyUseRow) owned() bool { return r.sole() && r.own.has(r.endpoint.Address) }

func (r *passkeyUseRow) Code(c *codec.Coder) {
	r.member.Code(c)
	r.endpoint.Code(c)
	codec.Int(c, &r.otherAtMs)
	codec.Uint(c, &r.numbered)
	codec.Int(c, &r.triedAtMs)
	codec.Near(c, &r.uploadedAtMs, r.triedAtMs)
	codec.Int(c, &r.usableAtMs)
	if c.AtLevel(4) {
		r.own.Code(c)
		r.trialsPinned.Code(c)
	}
}

// hashKey is the secret of the endpoints' hashes.
type hashKey [16]byte

// passkeyUseTable has a row for each member whose passkey has been used, in order of arrival.
type passkeyUseTable struct {
	// key is zero until the planner or the site brings one. Until then the rows hold the digests as they came.
	key  hashKey
	rows []passkeyUseRow
	byID memberIndex
	// requests are the recent calls of NumberTrials that numbered any, and numbers the reply to the last.
	requests fsm.RecentIDs
	numbers  TrialNumbers
}

func (t *passkeyUseTable) Code(c *codec.Coder) {
	codec.Fixed(c, t.key[:])
	t.requests.Code(c)
	t.numbers.Code(c)
	codec.Immutable(c, &t.rows) // a lazy snapshot has a copy
	if c.Decoding() {
		t.index()
	}
}

func (t *passkeyUseTable) index() { t.byID.rebuild(len(t.rows), t.memberAt) }

func (t *passkeyUseTable) memberAt(i int) model.MemberID { return t.rows[i].member }

func (t *passkeyUseTable) find(member model.MemberID) (i int, known bool) {
	return t.byID.find(member, t.memberAt)
}

// row returns a member's row, which it adds if need be.
func (t *passkeyUseTable) row(member model.MemberID) *passkeyUseRow {
	i, known := t.find(member)
	if !known {
		i, t.rows = len(t.rows), append(t.rows, passkeyUseRow{member: member})
		t.byID.addLast(len(t.rows), t.memberAt)
	}
	return &t.rows[i]
}

// hash mixes the member in, so that two members' rows do not show a shared endpoint.
func (t *passkeyUseTable) hash(member model.MemberID, e outbox.Endpoint) outbox.Endpoint {
	if t.key == (hashKey{}) || e.Address == 0 {
		return e
	}
	var buffer [len(t.key) + 20]byte
	text := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(buffer[:0], t.key[:]...), uint64(member)), e.Address)
	sum := sha256.Sum256(text)
	e.Address = binary.BigEndian.Uint64(sum[:]) | 1
	if e.Port != 0 {
		sum = sha256.Sum256(binary.BigEndian.AppendUint32(text, e.Port))
		e.Port = binary.BigEndian.Uint32(sum[:]) | 1
	}
	return e
}

// adoptKey keeps the first key that it is given.
func (t *passkeyUseTable) adoptKey(key hashKey) {
	if t.key != (hashKey{}) {
		return
	}
	t.key = key
	for i := range t.rows {
		t.rows[i].endpoint = t.hash(t.rows[i].member, t.rows[i].endpoint)
	}
}

func (t *passkeyUseTable) seeEndpoint(u *outbox.Usage, atMs int64) {
	row := t.row(u.Member)
	if row.own.erased() {
		return
	}
	latest, moved := row.endpoint.Then(t.hash(u.Member, u.Endpoint))
	if u.Moved || moved {
		row.otherAtMs = max(row.otherAtMs, atMs, 1)
	}
	row.endpoint = latest
}

func (t *passkeyUseTable) passkeyUse(member model.MemberID, atMs int64, policy *model.Policy) conviction.PasskeyUse {
	i, known := t.find(member)
	if !known {
		return conviction.PasskeyUse{}
	}
	row := &t.rows[i]
	sole := row.endpoint.Port != 0 && (row.otherAtMs == 0 || !policy.Follows(model.DialledTrials) && atMs-row.otherAtMs > soleEndpointMs)
	return conviction.PasskeyUse{Sole: sole, Owned: row.owned(), OtherAtMs: row.otherAtMs, Numbered: row.numbered}
}

func (t *passkeyUseTable) noteTrials(member model.MemberID, trials []evidence.Trial, atMs int64) {
	for i := range trials {
		if _, usable := trials[i].Multiple(); usable {
			t.row(member).usableAtMs = atMs
		}
	}
}

// NumberRequest asks for the numbers of new trials.
type NumberRequest struct {
	// ID is random, and stays the same when the request is sent again.
	ID uint64
	// Members has one entry for each trial.
	Members MemberIDs
	// Key is random. The shard keeps the first that it gets, as the secret of its endpoints' hashes.
	Key [16]byte
}

// Code implements codec.Value.
func (r *NumberRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	r.Members.Code(c)
	codec.Fixed(c, r.Key[:])
}

// TrialNumbers is NumberTrials' reply, in the order asked.
type TrialNumbers []uint64

// Code implements codec.Value.
func (n *TrialNumbers) Code(c *codec.Coder) { codec.SliceOf(c, (*[]uint64)(n), codec.Uint[uint64]) }

// NumberTrials gives each trial its number for life, before its length is drawn. A number
// that no trial gets counts as a missing trial.
var NumberTrials = fsm.Command(40, func(s *Shard, at fsm.Stamp, r *NumberRequest) (TrialNumbers, error) {
	for _, member := range r.Members {
		if err := s.checkOwner(member); err != nil {
			return nil, err
		}
	}
	t := &s.passkeyUse
	t.adoptKey(r.Key)
	switch {
	case len(r.Members) == 0:
		return nil, nil
	case !t.requests.Has(r.ID):
		t.requests.Add(r.ID)
	case t.requests[len(t.requests)-1] == r.ID:
		return t.numbers, nil
	default:
		return nil, fsm.Refuse(fsm.Conflict, "these trials were numbered before a later request")
	}
	numbers := make(TrialNumbers, len(r.Members))
	for i, member := range r.Members {
		row := t.row(member)
		row.numbered, row.triedAtMs = row.numbered+1, at.AtMs
		numbers[i] = row.numbered
	}
	t.numbers = numbers
	return numbers, nil
}).Since(model.Level2)
