// Package identity decides which record a client has, and follows that record through its life.
//
// The Registry finds a client by its peer id, or by its key for Transmission, in the swarm and then among the ended records on disk.
// Otherwise it makes a record within the member's quota. It lists and unlists peers, retires and forgets those that have ended,
// and keeps what readers need to see that they have.
package identity
