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
//	Resume    A measured client resets between a stopped and any other event, and Transmission when it reads
//	          the reply. Of any client, a stopped, a started from zero and further announces are a reset.
//	Tiers     A tier announces without an event only once this tracker has answered its started or stopped,
//	          since the last pause. A change of URLs clears every tracker id.
//	Origins   A tier's counter begins when it is added, or when this tracker answers its stopped. Until then
//	          a tier that was paused sends no started.
//	Identity  Different identities move different bytes, and no copy outlasts its record.
//
// Each request is proven twice. The sure fact counts at once. The prompt one assumes that the sender
// still waits for the reply. It goes into a receipt, and counts when that comes back as a tracker id
// or as a redirect's ticket. A client that brings back neither is counted by its series.
//
// A Chain gives the same results for the usual history, without decoding its Record.
package proof
