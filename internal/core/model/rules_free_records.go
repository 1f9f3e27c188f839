package model

// ProofRecords has a swarm keep one record of each free download's proof, from which both the planner and the scorer read.
const ProofRecords = Rule(Level7)

// SilenceHoldsNothing keeps a missing report from holding upload that downloads back, from making a member suspect, and
// from marking the time before it.
const SilenceHoldsNothing = Rule(Level7)
