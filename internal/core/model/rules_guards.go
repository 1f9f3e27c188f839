package model

const (
	// RotatedTokens has the directory admit the operator's token that a rotation made, also from a node with a new disk.
	RotatedTokens = Rule(Level5)
)
