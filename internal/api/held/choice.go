package held

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/rest"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/holdreason"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// chosenMax bounds each list of a Choice, which goes with every command of its release.
const chosenMax = 1000

// UsualCodes are released unless staff choose others. A member can make any amount of the other two at will.
var UsualCodes = func() (codes holdreason.Set) {
	for code := range holdreason.Count {
		if code != holdreason.OwnTransfer && code != holdreason.ImpossibleSpeed {
			codes = codes.With(code)
		}
	}
	return codes
}()

// Choice is the held bytes that staff want to release.
type Choice struct {
	Standing string           `json:"standing,omitempty" help:"good, which is the default, or suspect."`
	Torrents []model.InfoHash `json:"torrents,omitempty" placeholder:"HASH" help:"Only these torrents, up to 1,000."`
	Members  []model.MemberID `json:"members,omitempty" placeholder:"ID" help:"Only these members, up to 1,000."`
	Codes    []string         `json:"codes,omitempty" placeholder:"CODE" help:"Only the bytes with these codes. The default is all but own_transfer and impossible_speed."`
}

func invalid(field, format string, args ...any) error {
	return &rest.FieldError{Field: field, Problem: fmt.Sprintf(format, args...)}
}

// selection checks a choice. Equal choices give equal selections, in whatever order they are written.
func (c *Cluster) selection(choice *Choice) (l ledger.Selection, _ error) {
	switch {
	case choice.Standing == judge.Suspect.String():
		l.Standing = judge.Suspect
	case choice.Standing != "" && choice.Standing != judge.Good.String():
		return l, invalid("standing", "must be good or suspect; only a pardon pays a convicted member")
	}
	// An empty list is most likely a script's search that found nothing, and must not mean everything.
	for field, list := range map[string]struct {
		given  bool
		length int
	}{"torrents": {choice.Torrents != nil, len(choice.Torrents)}, "members": {choice.Members != nil, len(choice.Members)}, "codes": {choice.Codes != nil, len(choice.Codes)}} {
		if list.given && list.length == 0 || list.length > chosenMax {
			return l, invalid(field, "must have 1 to %d entries, or be left out", chosenMax)
		}
	}
	l.Members = slices.Compact(slices.Sorted(slices.Values(choice.Members)))
	for _, member := range l.Members {
		if _, err := c.Directory.Member(member); err != nil {
			return l, invalid("members", "%v", err)
		}
	}
	l.Torrents = slices.Compact(slices.SortedFunc(slices.Values(choice.Torrents), model.InfoHash.Compare))
	for _, hash := range l.Torrents {
		if _, _, err := c.Directory.Torrent(hash); err != nil {
			return l, invalid("torrents", "%v", err)
		}
	}
	if choice.Codes == nil {
		l.Reasons = UsualCodes
	}
	for _, name := range choice.Codes {
		var code holdreason.Code
		if err := code.UnmarshalText([]byte(name)); err != nil {
			return l, invalid("codes", "%v", err)
		}
		l.Reasons = l.Reasons.With(code)
	}
	return l, nil
}

// seen names what staff were shown. Its id covers the rest, the choice and the cluster's epoch.
type seen struct {
	ID       ledger.ReleaseID
	HeldByMs int64
	// Digest is that of the preview's pages.
	Digest   uint64
	forecast forecast
}

// forecast is what repricings will correct, if a release awards all that its preview showed.
type forecast struct{ Repriced, Awarded int64 }

// at returns the share for a release that has awarded so much.
func (f forecast) at(awarded int64) int64 {
	if f.Repriced < 0 {
		return -model.Scale(-f.Repriced, awarded, f.Awarded)
	}
	return model.Scale(f.Repriced, awarded, f.Awarded)
}

func (c *Cluster) seenOf(l *ledger.Selection, digest uint64, f forecast) seen {
	covered := fmt.Appendf(codec.Encode(l), " %d %d", digest, c.Epoch)
	if f.Repriced == 0 {
		f = forecast{}
	} else {
		covered = fmt.Append(covered, f)
	}
	sum := sha256.Sum256(covered)
	return seen{ledger.ReleaseID(binary.BigEndian.Uint64(sum[:])), l.HeldByMs, digest, f}
}

// seenPrefix keeps the text from beginning with a dash, which a command line would take for a flag.
const seenPrefix = "r"

func (s seen) String() string {
	words := []uint64{uint64(s.ID), uint64(s.HeldByMs), s.Digest}
	if s.forecast != (forecast{}) {
		words = append(words, uint64(s.forecast.Repriced), uint64(s.forecast.Awarded))
	}
	raw, _ := binary.Append(nil, binary.BigEndian, words) // numbers always encode
	return seenPrefix + base64.RawURLEncoding.EncodeToString(raw)
}

// resume returns the selection of the preview that gave a text, if that was of this choice.
func (c *Cluster) resume(choice *Choice, text string) (l ledger.Selection, s seen, err error) {
	if l, err = c.selection(choice); err != nil {
		return l, s, err
	}
	raw, _ := base64.RawURLEncoding.DecodeString(text[min(len(text), len(seenPrefix)):]) // any fault shows below
	var words [5]uint64
	_, _ = binary.Decode(raw, binary.BigEndian, words[:min(len(words), len(raw)/8)])
	s = seen{ledger.ReleaseID(words[0]), int64(words[1]), words[2], forecast{int64(words[3]), int64(words[4])}}
	switch l.HeldByMs = s.HeldByMs; {
	case c.seenOf(&l, s.Digest, s.forecast).String() != text:
		return l, s, invalid("seen", "is not from a preview of this choice in this cluster")
	case c.NowMs-s.HeldByMs > ledger.ReleaseValidMs:
		return l, s, fsm.Refuse(fsm.Conflict, "the preview is over a day old; make a new one")
	}
	return l, s, nil
}
