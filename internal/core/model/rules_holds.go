package model

// PresentHolds lets the reason for held bytes be read from their swarm's present state.
const PresentHolds = Rule(Level6)

// UnbackedCases lists with each case the bytes that nothing backs, which are not withheld while the tracker only observes.
const UnbackedCases = Rule(Level6)
