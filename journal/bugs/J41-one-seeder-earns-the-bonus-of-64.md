# J41. One seeder earns the bonus of 64

**Found by** the tester who compared the product with outside sources.

**How it showed.** One member at one address got 64 seeding rows on a torrent, and NexusPHP pays for each row.

**Cause.** The site's only guard was in its `announce.php`.

**Fix.** A member keeps its earliest seeding row for each address, and three in all. Further peers wait in `lanternhold_surplus`, are left out of `torrents.seeders`, which lowers everyone's bonus, and get a row at an announce once there is room. Each term also trims the rows that were there before.

**The same elsewhere.** By their source, Gazelle's and UNIT3D's jobs for bonus points count each member and torrent once. NexusPHP's limit of one leeching place feeds no job. Setting the tracker's `peers_per_member` to 3 would have left three rows at one address, and evicted peers that are owed credit.

**Cost.** A page reads the rows of each swarm in which a peer has begun to seed. A surplus peer has no row to count on from when the site leaves; its own tracker would refuse it.

**Tests.** `TestNexusPHPGetsOneSeedingRowForEachAddressAndThreeInAll`.
