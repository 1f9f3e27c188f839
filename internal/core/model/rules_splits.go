package model

// ChildServesAtOnce lets a split's new shard take announces before its first snapshot is saved. Its parent's log stands in for that.
const ChildServesAtOnce = Rule(Level6)
