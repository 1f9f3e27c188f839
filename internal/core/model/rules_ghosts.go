package model

// WithdrawnConcerns ends the case of a member that has no hidden download left.
const WithdrawnConcerns = Rule(Level6)

// ChargeCosts keeps what the charges of a hidden download have cost, and lists that and the amount that is ordered with its case.
const ChargeCosts = Rule(Level6)
