package model

// ConcernSummaries lists the members that have a concern without their whole accounts.
const ConcernSummaries = Rule(Level6)
