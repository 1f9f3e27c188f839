package model

const (
	// RotatedTokens has the directory admit the operator's token that a rotation made, also from a node with a new disk.
	RotatedTokens = Rule(Level5)
	// SettledLists charges a member for every fresh peer list, and keeps its short list from moving with what it asks.
	SettledLists = Rule(Level5)
)
