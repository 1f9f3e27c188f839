# Two accounts started a storm on any small torrent

**Found by** the tester who followed up the other reports' leads.

**How it showed.** With 64 peer ids each they passed for 128 leechers, and an honest leecher was then shown 11 of 30 seeders.

**Cause.** The threshold counted peers.

**Fix.** From level 3 it counts members.

**Cost.** A swarm with 128 to 512 peers that is just short of a storm has its members counted at each announce.

**Test.** `TestPeerIDsOfAFewMembersMakeNoStorm` in `internal/core/torrent`.
