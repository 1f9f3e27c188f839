// Package ruling holds what every version of the judge shares: standings, verdicts
// and credit entries with their encodings, and the Balance that the entries move.
// Version 1 replays through this code, so its behaviour is as frozen as that version's.
package ruling

import "github.com/lanternhold/lanternhold/internal/core/model"

// Standing is where a member stands. Its text form is its name.
type Standing uint8

// The standings.
const (
	Good Standing = iota
	Suspect
	Convicted
)

func (s Standing) String() string { return nameOf(s, "good", "suspect", "convicted") }

// MarshalText implements encoding.TextMarshaler.
func (s Standing) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Standing) UnmarshalText(text []byte) error { return parseName(s, Convicted, text) }

// Evidence sums up the case against a member. LogE values are natural logs of
// e-values, and conviction takes Threshold. Only version 1 has those of balance and witness.
type Evidence struct {
	ClosedLogE  float64 `json:"closed_log_e"`
	BalanceLogE float64 `json:"balance_log_e"`
	WitnessLogE float64 `json:"witness_log_e"`
	Threshold   float64 `json:"threshold"`
	// BackedRatio estimates the share of its claims that is true.
	BackedRatio float64 `json:"backed_ratio"`
	Swarms      int     `json:"swarms"`
	Hosts       int     `json:"machines"`
	// Wins and Losses count version 2's bets, and Passed its closed audits with no excess.
	Wins   int   `json:"wins"`
	Losses int   `json:"losses"`
	Passed int64 `json:"passed"`
	// Called is nil until there is a bet on a closed audit that witnesses did not dial by uTP.
	Called *CalledBets `json:"not_dialled,omitempty"`
	// Isolations is nil until a drawn isolation has shown an excess.
	Isolations *Isolations `json:"drawn_enclosures,omitempty"`
}

// CalledBets sums up the closed audits whose lengths a neighbour could learn: the member's address called the witness, or the dial was by TCP.
type CalledBets struct {
	LogE   float64 `json:"log_e" help:"At the threshold it refers the member to staff. It never convicts, since a neighbour at that address can learn the secret amounts."`
	Hosts  int     `json:"machines"`
	Wins   int     `json:"wins"`
	Losses int     `json:"losses"`
}

// Isolations sums up a member's drawn isolations.
type Isolations struct {
	Confidence float64          `json:"confidence" help:"One less the chance that an honest member ever gets this far, if none of the leechers is its enemy and its client serves no outside peer because it is shown leechers. It never convicts."`
	Open       int64            `json:"open" help:"Intervals in which it was shown leechers, and claimed more than all that they lacked."`
	Closed     int64            `json:"closed" help:"Intervals in which it was kept from them, and claimed much all the same."`
	Leechers   []model.MemberID `json:"leechers" help:"The accounts that could see those draws."`
}
