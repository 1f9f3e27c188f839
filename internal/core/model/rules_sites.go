package model

// Lineages names a cluster by when it got its first member, so that it can tell a restore's cursors from another cluster's.
const Lineages = Rule(Level7)

// ClosingKeepsPeers lets a cluster be closed without the drop of imported peers that begins a load.
const ClosingKeepsPeers = Rule(Level7)
