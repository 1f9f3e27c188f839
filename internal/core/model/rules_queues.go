package model

// QueuesOnDisk moves to the archive the batches that a backup holds, and the usage that waits for a slow member shard.
// Where a passkey was used never goes there.
const QueuesOnDisk = Rule(Level7)

// RenewedHolds lets a backup prolong its hold on an outbox, so that the hold can be short however long the backup is.
const RenewedHolds = Rule(Level7)

// PaddedLogs lets a follower ask a node to show that it is still fetching entries from other nodes.
const PaddedLogs = Rule(Level7)

// StoredFindings moves findings from a full inbox to the archive, so that it judges them in order however many wait.
const StoredFindings = Rule(Level7)

// KeptActs has a member shard archive staff's commands, so that a backup can add those that came after its copy of the shard.
const KeptActs = Rule(Level7)
