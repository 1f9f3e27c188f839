// Package restartmarker keeps a small record that outlives a process but not the
// machine's memory, in a file mapped from a memory-backed file system.
//
// A node stores there how far its disk has been written. Restoring or rolling
// back the disk does not touch the record, so a restarted node that finds the
// two in step knows that its disk is current. Losing a record is always safe:
// the node then asks its peers.
//
// # What the record says
//
// /dev/shm/lanternhold-UID/ has a small file for each data directory. It holds the store id, the last
// synced frame, and the replicas known to be current. The node updates it after each sync, before any
// reply that depends on that sync.
//
//   - The log ends at that frame, or one later: the disk is current.
//   - The log lacks that frame, or has another in its place: the disk is an older copy.
//   - The log has gone on further, or there is no proof for this store: the disk is in doubt until the
//     peers answer.
package restartmarker
