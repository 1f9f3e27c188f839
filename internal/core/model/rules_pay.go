package model

// OwnTransfers takes what a member's one client may have sent to its other for no evidence against it.
const OwnTransfers = Rule(Level6)
