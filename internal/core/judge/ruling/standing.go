// Package ruling holds what every version of the judge shares: standings, verdicts
// and credit entries with their encodings, and the Balance that the entries move.
// Version 1 replays through this code, so its behaviour is as frozen as that version's.
package ruling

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
	Machines    int     `json:"machines"`
	// Wins and Losses count version 2's bets, and Passed its closed audits with no excess.
	Wins   int   `json:"wins"`
	Losses int   `json:"losses"`
	Passed int64 `json:"passed"`
}
