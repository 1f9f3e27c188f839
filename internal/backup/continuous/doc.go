// Package continuous writes and reads a continuous backup. It runs no state machine, and its writer holds no private key.
//
// About once a second the follower asks any node for the entries that each group has committed since, and stores them as one
// segment. Now and then it stores a base beside them: each group's snapshot, and the history that no earlier base has.
// A base and the segments after it restore any moment from the base's end on. If the cluster has dropped entries that the
// follower lacks, that run of segments ends, and the next begins with a base.
//
// # Objects
//
//	head.json                             the newest segment and base, and each group's last entry
//	heads/WRITER/NUMBER.json              later heads, if head.json says so
//	log/NNNNNN/SEGMENT-WRITER.age         a segment
//	bases/BASE-ATTEMPT/manifest.json      a base's groups, by name, and their objects
//	bases/BASE-ATTEMPT/GROUP.snapshot-N.age
//	bases/BASE-ATTEMPT/GROUP.history-N.age later bases may refer to it too
//
// An .age object is an age file of one zstd frame. The two kinds of .json are not encrypted, since the follower resumes and prunes by
// them. They hold only times, positions, sizes and hashes.
//
// Only the head is ever replaced, and it is written last, so a crash leaves at most some objects that nothing refers to.
// The head has its own hash, and those of the newest segment and manifest. Each segment has that of the one before, and each manifest
// those of its objects and of the manifest before. So nothing can be missing, cut, altered or swapped unnoticed.
// With a SigningKey, the head and each segment also bear an HMAC. Without one, whoever has the public key and can write to the store
// can make a whole other backup, so a Reader takes such a one only if it is told to.
package continuous
