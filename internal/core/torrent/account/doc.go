// Package account counts and prices the bytes of one client. It sees no swarm.
//
// An Account is one client's value, and a string of bytes while it rests. The Teller takes an announce through two stages.
// Count has package proof find the bytes that are proven, and finds whether the announce tells of the client's present and ends a download.
// Price gives those bytes their multipliers. Bytes that are proven late keep those of the announce that reported them.
// What either needs to know of the client's record comes in a Client.
package account
