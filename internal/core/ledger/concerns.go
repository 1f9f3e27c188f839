package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	// concernsMax bounds a shard's concerns. It is chosen, far above what staff can work through. Past it no new one is opened.
	concernsMax = 16384
	// ConcernOthersMax bounds the members that one concern names.
	ConcernOthersMax = 8
)

// ConcernKind says what staff are asked to look at. Its text form is its name.
type ConcernKind uint8

// The kinds. They are stored, so none is reused.
const (
	// ConcernSharedPasskey has the number of networks as its amount.
	ConcernSharedPasskey ConcernKind = iota + 1
	// ConcernSharedAddress has the number of accounts.
	ConcernSharedAddress
	// ConcernHiddenDownload has the bytes that were charged or are open.
	ConcernHiddenDownload
	// ConcernUnprovedCircle has the bytes that rest on unproved downloaders.
	ConcernUnprovedCircle
	// ConcernLateClaims and ConcernNoData have the number of audits.
	ConcernLateClaims
	ConcernNoData
	// ConcernUncheckedClaims has the bytes that nothing explains.
	ConcernUncheckedClaims
	// ConcernUnprovedDownloads has the free bytes for which no piece came.
	ConcernUnprovedDownloads
)

var concernKinds = map[ConcernKind]struct {
	name   string
	reason func(*Concern) string
}{
	ConcernSharedPasskey: {"shared_passkey", func(c *Concern) string {
		return fmt.Sprintf("Different clients on at least %d networks used this account's passkey at once, so it has probably leaked or is shared.", c.Amount)
	}},
	ConcernHiddenDownload: {"hidden_download", func(c *Concern) string {
		return fmt.Sprintf("Witnesses or this member's own announces showed up to %s arrive that it did not report as download. Its hidden downloads show what was charged, and what staff can charge.", model.FormatBytes(c.Amount))
	}},
	ConcernSharedAddress: {"shared_address", func(c *Concern) string {
		return fmt.Sprintf("%d accounts announced through one client, or only from one address that looks like no seedbox or VPN. They may be one person's, or a household's.", c.Amount)
	}},
	ConcernUnprovedCircle: {"unproved_circle", func(c *Concern) string {
		return fmt.Sprintf("Claims of up to %s rest on free downloads, and neither their uploader nor its downloaders have shown any of the data. "+
			"They may be a ring without data, or may all use a blocklist.", model.FormatBytes(c.Amount))
	}},
	ConcernNoData: {"no_data", func(c *Concern) string {
		return fmt.Sprintf("In %d checks this account claimed upload and sent nothing, and it has never been seen to hold any data. "+
			"It may run a ratio faker, or be out of reach while it serves peers from another tracker.", c.Amount)
	}},
	ConcernUncheckedClaims: {"unchecked_claims", func(c *Concern) string {
		return fmt.Sprintf("No download explains up to %s of this account's upload, and it has sent no witness a piece. "+
			"It may inflate and block the witnesses, or use a blocklist while it serves peers from another tracker.", model.FormatBytes(c.Amount))
	}},
	ConcernUnprovedDownloads: {"unproved_downloads", func(c *Concern) string {
		return fmt.Sprintf("This account reported up to %s of free downloads in several torrents and sent no witness a piece of them, although it has sent pieces of others. "+
			"It may invent them, or leave as soon as it has finished, or an enemy may keep the witnesses away.", model.FormatBytes(c.Amount))
	}},
	ConcernLateClaims: {"late_claims", func(c *Concern) string {
		return fmt.Sprintf("In %d checks this account claimed what was asked for, and then more in its next announce. "+
			"It may inflate late, or someone who saw the first claim may have downloaded the rest.", c.Amount)
	}},
}

func (k ConcernKind) String() string { return cmp.Or(concernKinds[k].name, "unknown") }

// MarshalText implements encoding.TextMarshaler.
func (k ConcernKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *ConcernKind) UnmarshalText(text []byte) error {
	for kind, known := range concernKinds {
		if known.name == string(text) {
			*k = kind
			return nil
		}
	}
	return fmt.Errorf("%.40q is no kind of concern", text)
}

// Concern is a ground for a case that changes neither standing nor credit.
type Concern struct {
	Member model.MemberID `json:"-"`
	Kind   ConcernKind    `json:"kind"`
	// Amount is the most that was found since it was opened, in the unit of its kind.
	Amount int64 `json:"amount"`
	// Others are in the same case, while they have a concern of their own.
	Others     []model.MemberID `json:"others"`
	OpenedAtMs int64            `json:"opened_at"`
	FoundAtMs  int64            `json:"last_found_at"`
	// closed is set by a dismissal or a pardon.
	closed bool
}

// Code implements codec.Value.
func (k *Concern) Code(c *codec.Coder) {
	k.Member.Code(c)
	codec.Uint(c, &k.Kind)
	if _, known := concernKinds[k.Kind]; c.Decoding() && !known {
		c.Fail("concern of kind %d", k.Kind)
	}
	codec.Int(c, &k.Amount)
	codec.Slice(c, &k.Others)
	codec.Int(c, &k.OpenedAtMs)
	codec.Int(c, &k.FoundAtMs)
	codec.Bool(c, &k.closed)
}

// Reason explains the concern to staff.
func (k *Concern) Reason() string { return concernKinds[k.Kind].reason(k) }

// Concerns is a list of them.
type Concerns = codec.List[Concern, *Concern]

// fingerprint changes when a concern opens or closes, and not when it is renewed.
func fingerprint(open []Concern) (sum uint64) {
	for _, c := range open {
		sum += model.Mix(uint64(c.OpenedAtMs)<<8 | uint64(c.Kind))
	}
	return sum
}

func (k StepKind) closesConcerns() bool { return k == StepDismissal || k == StepPardon }

// concernTable has at most one concern for each member and kind, in that order.
type concernTable []Concern

func (t *concernTable) Code(c *codec.Coder) { codec.Slice(c, (*[]Concern)(t)) }

func (t *concernTable) search(member model.MemberID, kind ConcernKind) (int, bool) {
	return slices.BinarySearchFunc(*t, member, func(c Concern, member model.MemberID) int {
		return cmp.Or(cmp.Compare(c.Member, member), cmp.Compare(c.Kind, kind))
	})
}

// span returns where a member's concerns lie.
func (t *concernTable) span(member model.MemberID) (from, to int) {
	from, _ = t.search(member, 0)
	for to = from; to < len(*t) && (*t)[to].Member == member; {
		to++
	}
	return from, to
}

func (t *concernTable) open(member model.MemberID) Concerns {
	from, to := t.span(member)
	return slices.DeleteFunc(slices.Clone(Concerns((*t)[from:to])), func(c Concern) bool { return c.closed })
}

func (t *concernTable) close(member model.MemberID) {
	for i, end := t.span(member); i < end; i++ {
		(*t)[i].closed = true
	}
}

func (t *concernTable) erase(member model.MemberID) {
	from, to := t.span(member)
	*t = slices.Delete(*t, from, to)
}

// raise opens a concern, or renews it. One that staff have closed opens again when its amount has
// doubled, or when it is found anew after a horizon without it.
func (s *Shard) raise(found Concern, atMs int64) {
	found.OpenedAtMs, found.FoundAtMs, found.closed = atMs, atMs, false
	found.Others = slices.Clone(found.Others[:min(len(found.Others), ConcernOthersMax)])
	lapsed := func(c Concern) bool { return c.closed && c.FoundAtMs < atMs-s.policy().HorizonMs() }
	if len(s.concerns) == concernsMax {
		s.concerns = slices.DeleteFunc(s.concerns, lapsed)
	}
	i, known := s.concerns.search(found.Member, found.Kind)
	if !known {
		if len(s.concerns) < concernsMax {
			s.concerns = slices.Insert(s.concerns, i, found)
		}
		return
	}
	switch kept := &s.concerns[i]; {
	case lapsed(*kept), kept.closed && found.Amount/2 >= max(1, kept.Amount):
		*kept = found
	case kept.closed || found.Amount < kept.Amount:
		kept.FoundAtMs = atMs
	default:
		kept.Amount, kept.Others, kept.FoundAtMs = found.Amount, found.Others, atMs
	}
}

// RaiseConcerns opens or renews up to PageRowsMax concerns. A repeat opens nothing. Under model.WithdrawnConcerns,
// one without an amount is withdrawn.
var RaiseConcerns = fsm.Command(70, func(s *Shard, at fsm.Stamp, found *Concerns) (codec.Empty, error) {
	if len(*found) > PageRowsMax {
		return codec.Empty{}, fsm.Refuse(fsm.Invalid, "there are more than %d concerns", PageRowsMax)
	}
	for _, concern := range *found {
		if err := s.checkOwner(concern.Member); err != nil {
			return codec.Empty{}, err
		}
	}
	for _, concern := range *found {
		if concern.Amount == 0 && s.policy().Follows(model.WithdrawnConcerns) {
			s.concerns.withdraw(concern.Member, concern.Kind)
		} else if !s.passkeyUse.row(concern.Member).own.erased() {
			s.raise(concern, at.AtMs)
		}
	}
	return codec.Empty{}, nil
}).Since(model.Level4)

// ReadConcerns returns a member's open concerns.
var ReadConcerns = fsm.Query(70, func(s *Shard, member *model.MemberID) (Concerns, error) {
	return s.concerns.open(*member), nil
}).Since(model.Level4)

// Party is an account in a case, with its open concerns.
type Party struct {
	Account
	Concerns Concerns
}

// Code implements codec.Value.
func (p *Party) Code(c *codec.Coder) {
	p.Account.Code(c)
	p.Concerns.Code(c)
}

var listConcerned = fsm.Query(71, func(s *Shard, from *model.MemberID) (page Page[Party, *Party], _ error) {
	page.Next = s.pageOfConcerned(*from, func(member model.MemberID, open Concerns) {
		page.Items = append(page.Items, Party{s.accounts.get(member), open})
	})
	return page, nil
}).Since(model.Level4)

// pageOfConcerned visits members that have an open concern in the order of their ids, and returns the next page's first, or zero.
func (s *Shard) pageOfConcerned(from model.MemberID, visit func(model.MemberID, Concerns)) (next uint64) {
	visited := 0
	for i, _ := s.concerns.span(from); i < len(s.concerns); {
		member := s.concerns[i].Member
		if visited == PageRowsMax {
			return uint64(member)
		}
		if open := s.concerns.open(member); len(open) > 0 {
			visit(member, open)
			visited++
		}
		_, i = s.concerns.span(member)
	}
	return 0
}

// OpenConcerns returns a shard's members that have an open concern. It needs model.Concerns.
func OpenConcerns(caller fsm.Caller, shard fsm.Group) ([]Party, error) {
	return ReadPages(func(from uint64) (Page[Party, *Party], error) {
		return listConcerned.Call(caller, shard, new(model.MemberID(from)))
	})
}

// ConcernedSummary is a Party without its account.
type ConcernedSummary struct {
	Summary
	Concerns Concerns
}

// Code implements codec.Value.
func (m *ConcernedSummary) Code(c *codec.Coder) {
	m.Summary.Code(c)
	m.Concerns.Code(c)
}

// Brief leaves the account out.
func (p *Party) Brief() ConcernedSummary { return ConcernedSummary{p.Summary(), p.Concerns} }

type concernedPage = Page[ConcernedSummary, *ConcernedSummary]

var listConcernedSummaries = fsm.Query(199, func(s *Shard, from *model.MemberID) (page concernedPage, _ error) {
	var party Party
	page.Next = s.pageOfConcerned(*from, func(member model.MemberID, open Concerns) {
		party = Party{s.accounts.get(member), open}
		page.Items = append(page.Items, party.Brief())
	})
	return page, nil
}).Since(model.Level6)

// Concerned is OpenConcerns without the accounts. level is one that the cluster has reached.
func Concerned(caller fsm.Caller, shard fsm.Group, level model.Level) ([]ConcernedSummary, error) {
	return ReadPages(func(from uint64) (page concernedPage, _ error) {
		if level.Follows(model.ConcernSummaries) {
			return listConcernedSummaries.Call(caller, shard, new(model.MemberID(from)))
		}
		parties, err := listConcerned.Call(caller, shard, new(model.MemberID(from)))
		for i := range parties.Items {
			page.Items = append(page.Items, parties.Items[i].Brief())
		}
		page.Next = parties.Next
		return page, err
	})
}
