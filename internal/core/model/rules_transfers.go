package model

// HistoryIsCheckedInParts has a node check each part of the history that it is sent before it stores that.
// It is then packed with S2.
const HistoryIsCheckedInParts = Rule(Level7)

// LearnersAreListedEarly has a shard's leader send a new member the snapshot that it has, with that member among its learners.
const LearnersAreListedEarly = Rule(Level7)
