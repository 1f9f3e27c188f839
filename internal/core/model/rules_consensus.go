package model

const (
	// Incarnations has the nodes remember each other's latest incarnation, and ignore an earlier one.
	Incarnations = Rule(Level5)
)
