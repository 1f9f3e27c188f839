package model

// SnapshotFilesAreSent has a node send a snapshot's file as it lies on its disk, and not packed anew.
const SnapshotFilesAreSent = Rule(Level6)
