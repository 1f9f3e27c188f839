# K33 and K71: cheats that trials do not convict, or convict slowly

**Found by** the adversarial reviews of the audit (K33), and with real clients (K71). Neither breaks a promise, so neither has a test that is expected to fail.

**K33.** A cheat that knows every witness, blocks most machines, or refuses trials and leaves, is not convicted. Only a closed audit may convict, and the design assumes that cheats learn the witnesses' addresses.
What is promised is that such a cheat is flagged and not paid, and the balance does that without any witness: `ring-informed` is paid under 2% of its fake bytes.
Nor could a rule convict it. In every trial it answers as an honest client does, or as one with a blocklist, and between trials its claims equal those of an honest seeder whose leechers do not announce.
The share of such bytes that drawn isolations bring to staff is a target of the evaluation, and is stated there as missed.

**K71.** A Transmission that cannot be dialled can be tried once by each machine in a swarm, and behind a proxy it wins seven bets in ten. From feature level 3 those trials convict nobody and only refer the member.
No time is promised for a referral, and its fake bytes are held meanwhile.
