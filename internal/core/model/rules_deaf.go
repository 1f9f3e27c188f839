package model

// The rules of level 6 for clients that echo no tracker id.
const (
	// PlainRestarts lets a fresh key, left and the client's timer each show that a start has begun a run.
	PlainRestarts = Rule(Level6)
)
