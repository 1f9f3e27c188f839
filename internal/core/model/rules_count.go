package model

// The rules of counting at level 5.
const (
	// ShownResets counts a reset only once the client has shown one, however late its requests are.
	ShownResets = Rule(Level5)
)
