// Package outbox carries claims and findings from torrent shards to member
// shards exactly once.
//
// Usage and findings wait in one queue for each member shard. A batch of up to 2,048 usages and 512
// findings is sealed in the log before it first leaves, and is offered until the member shard's cursor
// has passed it. A finding never overtakes the usage that it judges. A backlog leaves in runs of up to eight batches.
//
// While a member shard is down, usage of the same member, torrent, site id and multipliers adds up in place.
// Findings cannot be added up: at full size about 115,000 an hour come for each of four member shards.
// Once 4,096 wait in one queue and a delivery fails, or 32,768 in any case, they are moved to the
// archive, and so is usage from 32,768 and 65,536 on. From there they are delivered in order, and new usage passes the findings. Announces and other
// members are not held up.
//
// A backup takes a lease, of at most 10 minutes and renewable, under which delivered batches are kept in the archive.
package outbox
