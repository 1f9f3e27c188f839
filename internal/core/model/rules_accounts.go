package model

// BriefBeginnings stores the account of a client that has only just started in a third of the bytes.
const BriefBeginnings = Rule(Level6)
