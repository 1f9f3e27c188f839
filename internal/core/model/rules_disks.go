package model

// KeptSurroundings has a data directory note its place and whether a backup follows it, and has nodes pass a follower's positions on.
const KeptSurroundings = Rule(Level6)
