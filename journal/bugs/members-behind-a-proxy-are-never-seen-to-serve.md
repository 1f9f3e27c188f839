# Members behind a proxy are never seen to serve

**Found by** the fourth tester of real clients. Both cases are open, and no code was tried.

**One endpoint for two members.** libtorrent announces port 1 behind a SOCKS5 proxy, and Transmission 51413 behind a VPN. Two such members sent witnesses good pieces of a free torrent, and their seeder kept 49 of about 60 MB held.
The design says that an endpoint that fits several members is no evidence. Giving the piece to the audited member would let one real client prove every account at its endpoint, and would let a neighbour's bad piece count against it.
A safe mend needs a port that only one member was told, as closed audits have.

**A proxy for announces alone.** A witness dials the proxy, and takes calls only from the announced address. So a firewalled member is asked in vain. It sent 25 MB beside a faker that claimed 8, was paid nothing, and turned suspect.
Its claim is over 1.3 times what the other leaves, and neither has shown a piece. A faker that claims 25 MB, beside a true 8 and a seeder that crashed with 17, sends the same announces.
Taking calls from any address would tell them apart, but changes whom a witness trusts.

**Tests.** `TestKnownBugMembersAtOneEndpointNeverProveTheirDownloads` and `TestKnownBugASeederThatNoWitnessReachesIsUnpaidBesideAFaker` in `internal/core/score/v2`.
