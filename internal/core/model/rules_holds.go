package model

// PresentHolds lets the reason for held bytes be read from their swarm's present state.
const PresentHolds = Rule(Level6)
