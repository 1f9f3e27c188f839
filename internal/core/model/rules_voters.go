package model

// SuspensionsAreHandedOn keeps a dead voter suspended in a split's new shard, and through the swap that replaces it.
const SuspensionsAreHandedOn = Rule(Level7)

// NodesTellOfAbsences has nodes tell each other how long a third has been silent, which suspensions they have waived, and whom they cannot dial.
const NodesTellOfAbsences = Rule(Level7)
