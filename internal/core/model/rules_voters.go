package model

// SuspensionsAreHandedOn keeps a dead voter suspended in a split's new shard, and through the swap that replaces it.
const SuspensionsAreHandedOn = Rule(Level7)

// NodesTellOfAbsences has nodes tell each other how long a third has been silent, which suspensions they have waived, and whom they cannot dial.
const NodesTellOfAbsences = Rule(Level7)

// GrowthCanBeUndone lets a node be retired from a cluster that has never had three voters.
const GrowthCanBeUndone = Rule(Level7)

// BackedUpPositionsAreKept has a disk that is found to be behind its continuous backup note that backup's positions.
const BackedUpPositionsAreKept = Rule(Level7)
