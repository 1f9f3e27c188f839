package model

// NamedDenials keeps what a witness machine has denied by torrent and window, so that its revocation pays just those bytes, and only
// if nothing else has. It also keeps what comes late for bytes that were paid or forfeited from paying any others.
const NamedDenials = Rule(Level7)

// HoldsKeepTheirAges has the ledger say which bytes a step has paid, so that the others expire at their own time.
const HoldsKeepTheirAges = Rule(Level7)
