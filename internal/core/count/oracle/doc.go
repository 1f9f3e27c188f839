// Package oracle decides, slowly and plainly, how little a client can have uploaded. Only tests use it,
// and it shares no code with the counter.
//
// A History is what the tracker has seen. A World is one account of what really happened. Allows checks
// a world against each axiom below, and Find searches the worlds.
//
// # The axioms in full
//
// An identity is a peer id, or Transmission's key, within one member's torrent. Each axiom is followed by its basis.
//
//   - Counters: A counter is what has moved since some earlier moment. Only downloaded dips, by half at most, and not
//     while left falls by all of it. (Observed, but the size of a dip is chosen.)
//   - Echo: A request is read after the reply that it echoes, and before it arrives. An id that has been replaced is
//     not sent again. (Observed.)
//   - Patience: Only the sender reads a reply or follows a redirect, and only within its patience: 125 s, or 300 s
//     for libtorrent, whose requests wait in a queue. aria2 gives up a request before it sends the next. (The longest
//     observed time-out is 120 s, and the longest wait in a queue 196 s.)
//   - Sharing: An identity has one counter. Transmission has one for each tier of its URLs, and no two tiers have a
//     URL with the same host and path. (Observed, but the names are assumed. If all have one name, tracker ids tell
//     the tiers apart.)
//   - Resume: A measured client resets between a stopped and its next event, and moves nothing in a pause.
//     Transmission resets a tier when its stopped is acknowledged. aria2 has one id for all URLs, and drops it only
//     at a pause. (Observed.) Another client resets at each resume once it has been seen to. A stopped, a started from
//     zero and further announces are a reset, unless the client has kept its totals before. Where a redirect can date that
//     started, it must follow that. (Assumed.)
//   - Stop: Once a client that resets has started again at a URL, it waits for no further stopped of the run before
//     with other counters. (Observed in the measured clients, and assumed of others.)
//   - Left: If a run has downloaded exactly what left fell by, a started from zero that lacks no more begins a later
//     run. (Assumed. It is not used once a run has started with more left than the one before.)
//   - Keys: A started from zero under a fresh key begins a run, as long as every key of that URL and address has come
//     in this way and none has returned. (Assumed, once a third key or a followed redirect with lower counters has
//     shown it.)
//   - Tiers: Transmission announces without an event only once this tracker has answered that tier since the last
//     pause. A change of URLs clears all its ids, unless a reply is under way. Its peer id never returns, and a
//     started has no bytes from before its peer id. (Observed.)
//   - Turns: A tier of Transmission's sends nothing while it waits for a reply, unless the torrent is removed, or an
//     edit replaces the tier by one with the same host and path. Version 4 sends a copy over each address family, and
//     goes on at the first reply. Two such copies that come within 2 s are of one request. (Observed in version 3 and
//     read in the source of version 4, but the last sentence is assumed.)
//   - Origins: A tier's counter begins when the tier is added, or when this tracker answers its stopped. A paused
//     tier does not start before that. Nothing is downloaded between a stopped and a started that lack the same
//     bytes, or between two such requests under one peer id unless corrupt is reported. (Observed in version 3. Another
//     tracker may share the tier and answer in this one's place. So from level 5 on, Tiers and Origins join two URLs
//     only after a stopped and a started from zero, and only if no second tier has been heard.)
//   - Identity: Different identities move different bytes, and no copy of a request outlasts its record. A new
//     passkey is younger than the last reply under the old one. (Assumed.)
package oracle
