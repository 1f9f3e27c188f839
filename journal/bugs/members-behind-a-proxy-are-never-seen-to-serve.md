# Members behind a proxy were never seen to serve

**Found by** the fourth tester of real clients.

**One endpoint for two members.** libtorrent announces port 1 behind a SOCKS5 proxy, and Transmission 51413 behind a VPN. Two such members sent witnesses good pieces of a free torrent, and their seeder kept 49 of about 60 MB held.

**A proxy for announces alone.** A witness dials the proxy, and took calls only from the announced address. So a firewalled member was asked in vain. It sent 25 MB beside a faker that claimed 8, was paid nothing, and turned suspect.

**Cause.** A member was known only by its endpoint, and one that fits several members or none is no evidence.

**Fix.** From level 3 an audit can know its member by a port that nobody else is told. The shard asks for that if the member shares an endpoint, and in every second audit of a member that has sent no piece in that swarm.
Task and report use the unspecified endpoint for this, so no format changes, and an older witness carries on as before. Only good pieces count.

| option | verdict |
| --- | --- |
| Give a piece from a shared endpoint to the audited member | A stock faker could name its neighbour's port, and the neighbour's junk would count against an honest member. |
| Take calls from anywhere at the witness's usual port | Members of earlier tasks remember it and call again, which would prove a faker by chance. |
| A port of its own in every audit | A stranger who scans the machine could keep any firewalled member from serving. Now it can spoil only every second audit. |

**With real clients,** whose relays announced from a proxy's address, libtorrent, aria2, rTorrent and Transmission all sent good pieces from behind a shared endpoint, and the first three from behind a proxy of their own.
Transmission did that in one case of four, and in three of four once uTP was heard. An announce-only proxy takes longer, since closed audits are tried first. A real SOCKS5 proxy was not run.

**Cost.** One more port for each such audit. An accomplice that is told the port can send the piece, as it already could through a relay at the member's own port.

**Its tester found two faults.** The port heard uTP only from the announced address, and Transmission does not get through by TCP after that. It now hears four other hosts, and no more, since a datagram's sender can be forged (`TestOnlyAnInvitationHearsUTPFromAFewUnnamedHosts`).
And the shard took a shared endpoint out of the task even for a witness of release 79328b7, which cannot invite, and 5 to 7 of 9 honest clients turned suspect. The task now only marks it, and a witness that invites leaves it alone.

**What is left.** A member that neither takes a call nor makes one sends what a faker sends. Its claim of 25 MB beside a false 8 equals a false 25 beside a true 8 and a seeder that crashed with 17, and neither shows a piece. So no rule pays the one and not the other.
Transmission 3 calls only the first port that it is told at an address, so each witness machine has one try in a swarm until it restarts.

**Tests.** `invited_test.go` in `internal/core/torrent`, `proxies_test.go` in `internal/core/score/v2`, and `TestAnInvitedMemberCallsAPortOfItsOwnFromAnywhere` in `internal/witness`. `TestClientsBehindAProxyAreSeenToServe` in `internal/load/clients` has the real clients.
`TestKnownBugASeederThatNoWitnessReachesIsUnpaidBesideAFaker` shows the rest.

That test of real clients failed in most runs, on [a second bug](an-invitation-comes-from-a-machine-that-is-shunned.md).
