# One member's invented user agents blank everyone's new ones

**Found by** the developer of the peer feed, from reading.

**How it showed.** A member announced 8,192 different user agents to one shard. For three days, any client version that the shard had not seen had none in `/v1/peer-changes`.

**Cause.** The table of user agents had one bound, which all members shared.

**Fix.** From feature level 3 an entry names the member that brought it in, and a member may have brought in 64 of those in use. Past that only its own peers have none.

**Cost.** A member's id for each entry in the snapshot, and a walk over the table for each unknown user agent. It takes 128 accounts to fill the table.

**Test.** `TestAMemberThatInventsUserAgentsBlanksNobodyElses` in `internal/core/torrent`.
