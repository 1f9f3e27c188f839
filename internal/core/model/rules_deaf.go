package model

// The rules of level 6 for clients whose requests no single chain of tracker ids orders.
const (
	// PlainRestarts lets a fresh key, left and the client's timer each show that a start has begun a run.
	PlainRestarts = Rule(Level6)

	// RenamesOutlastGaps lets a run go on under a new peer id just after a resume, and after a copy under an earlier id.
	RenamesOutlastGaps = Rule(Level6)

	// CopiedStartsListNobody lists a start that may be a copy only once its redirect is followed, if its client is known to do that.
	CopiedStartsListNobody = Rule(Level6)

	// ClonesAddUp adds what the second of two machines with one peer id moves while it is behind the first.
	ClonesAddUp = Rule(Level6)
)
