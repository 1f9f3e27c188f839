package model

// KeptSurroundings has a data directory note its place and whether a backup follows it, and has nodes pass a follower's positions on.
const KeptSurroundings = Rule(Level6)

// AnswersNameJoiners has an answer to a replica in doubt tell of a change of membership that may be committed.
const AnswersNameJoiners = Rule(Level6)
