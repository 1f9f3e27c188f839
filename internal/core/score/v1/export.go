package v1

// State is a swarm's books between windows, for a later version to convert.
type State = carry

// Chapter is one accounting period of a State.
type Chapter = chapter

// DecodeState reads a Result.Carry of this version.
func DecodeState(encoded []byte) (*State, error) { return decodeCarry(encoded) }
