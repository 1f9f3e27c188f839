package model

// DialableEndpoints lets no address that nobody can dial replace a peer's other one.
const DialableEndpoints = Rule(Level6)
