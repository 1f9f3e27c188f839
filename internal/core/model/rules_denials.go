package model

// NamedDenials keeps what a witness machine has denied by torrent and window, so that its revocation pays just those bytes, and only
// if nothing else has. It also keeps what comes late for bytes that were paid from paying any others.
const NamedDenials = Rule(Level7)

// HoldsKeepTheirAges has the ledger say which bytes a step has paid, so that the others expire at their own time.
const HoldsKeepTheirAges = Rule(Level7)

// AdvancesNeedExcusedHolds lets the allowance pay no more of a member's held bytes than the ledger has marked as excused.
const AdvancesNeedExcusedHolds = Rule(Level7)

// MergedHoldsKeepTheLaterWindow names merged holds so that whatever comes for one of their windows finds them before any later claim.
const MergedHoldsKeepTheLaterWindow = Rule(Level7)

// AssumedCopiesAreReadAgain drops the cap that was taken for a pair's free copies while they were unreadable, at their next read.
const AssumedCopiesAreReadAgain = Rule(Level7)
