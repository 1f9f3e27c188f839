// Package proof counts the bytes that a client is proven to have moved, and no others.
//
// A fact says that the client had moved at least a total when it read the counters of one request.
// A fact follows from earlier ones only by the axioms below, and what is paid is the rise of the
// highest total. So no copy, delay or loss makes the count too high, and nor does forgetting a fact.
// Package oracle has each axiom in full, with its evidence, and as code.
//
//	Counters  A counter is what has moved since some earlier moment. Only downloaded can dip, by half at most.
//	Echo      A request's counters are read after the reply that it echoes was issued, and before it arrives.
//	Patience  Only the sender reads a reply, and only to a request that it read at most a patience before its arrival.
//	Sharing   An identity has one counter. Transmission has one for each tier, and each URL is in one tier.
//	Resume    A stopped, a start from zero and further announces are a reset, unless the client has been seen to keep
//	          its totals. Transmission resets when it reads the reply to its stopped.
//	Tiers     A paused tier goes on only once some tracker has answered its stopped. A change of URLs clears every tracker id.
//	Identity  Different identities move different bytes, and no copy outlasts its record.
//
// Each request is proven twice. The sure fact counts at once. The prompt one assumes that the sender
// still waits for the reply. It goes into a receipt, and counts when that comes back as a tracker id
// or as a redirect's ticket. A client that brings back neither is counted by its starts (series.go).
//
// Feature level 4 also assumes that such a client's requests arrive within a grace (hearing.go), that its first
// ones arrive in order (opening.go), and that no other tracker shares a tier (origins.go).
package proof
