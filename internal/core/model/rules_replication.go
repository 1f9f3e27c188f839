package model

// SnapshotsListTerms has a snapshot say where its log's latest terms began, so that a replica can see that it contradicts its own.
const SnapshotsListTerms = Rule(Level5)
