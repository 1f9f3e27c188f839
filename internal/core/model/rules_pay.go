package model

// OwnTransfers takes what a member's one client may have sent to its other for no evidence against it.
const OwnTransfers = Rule(Level6)

// AllowanceFloor adds Allowance.FloorBytes to what a member has earned, once it has sent a good piece.
const AllowanceFloor = Rule(Level6)

// SureBytes pays a member with a good piece the downloads that only it can have sent, whatever is believed of it.
const SureBytes = Rule(Level6)

// WaryAdvances verifies no seeding time in advance for a member that has lately missed a storage audit.
const WaryAdvances = Rule(Level6)

// ScoredPadding tells the scorer a torrent's padding, so that a fall in left by that much excuses no gap.
const ScoredPadding = Rule(Level6)

// CanariesInShortLists lists a leecher's canaries however few peers it asks for, on top of those.
const CanariesInShortLists = Rule(Level6)

// StrangersGaps spares a regular much of a swarm's effect, if the claims of strangers can make up the gap.
const StrangersGaps = Rule(Level6)
