package model

const (
	// Incarnations has the nodes remember each other's latest incarnation, and ignore an earlier one.
	Incarnations = Rule(Level5)

	// DoubtfulAnswers has a replica say in its answer to a rebooted one whether it may be an older copy too.
	DoubtfulAnswers = Rule(Level5)

	// Introductions has a greeting name the removed nodes, for a node that has no roster.
	Introductions = Rule(Level5)
)
