# F33: a replaced passkey speaks for peers that have the new one

**Found by.** The testers of the clients and of the reports.

**How it showed.** A Transmission with both URLs was listed for 0 of 90 s. The old passkey was charged 500 MB for a peer that had never used it.

**Cause.** A record did not know its passkey, so the shard went by a flag and the address, and any refused announce unlisted its peer.

**Fix.** From level 3 a record keeps 16-bit hashes of its last two passkeys, also in the cold log. A replaced passkey counts only for a peer that used it. If that peer has moved on, it adds bytes from the same address and changes nothing else. This also counts the last bytes of a long silent peer under its old passkey, which is the third case of F40. That case had a second cause: a refused announce did not look in the cold log once its swarm had expired.

**Cost.** Four bytes in each record, and one SHA-256 for each announce. One change of passkey in 65,000 keeps the hash, and the old one then counts for all of that member's peers. A record that has not been heard since the switch keeps the old rule.

**Test.** `TestAReplacedPasskeyLeavesAPeerOfTheNewOneListed`, `TestAReplacedPasskeyCountsOnlyForPeersThatUsedIt` and `TestTheColdLogRemembersAPeersPasskey`.
