package v1

// State is what is kept of a swarm between windows, for a later version to convert.
type State = scorerState

// AccountingPeriod is one accounting period of a State.
type AccountingPeriod = accountingPeriod

// DecodeState reads a Result.ScorerState of this version.
func DecodeState(encoded []byte) (*State, error) { return decodeScorerState(encoded) }
