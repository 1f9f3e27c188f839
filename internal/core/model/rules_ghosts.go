package model

// WithdrawnConcerns ends the case of a member that has no hidden download left.
const WithdrawnConcerns = Rule(Level6)
