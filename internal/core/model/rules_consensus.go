package model

const (
	// Incarnations has the nodes remember each other's latest incarnation, and ignore an earlier one.
	Incarnations = Rule(Level5)

	// Introductions has a greeting name the removed nodes, for a node that has no roster.
	Introductions = Rule(Level5)
)
