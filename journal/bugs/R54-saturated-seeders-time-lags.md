# R54: an honest, saturated rTorrent had 43% of its seeding time verified

**Found by** the developer of storage audits, with real clients.

**How it showed.** In 20 minutes at an interval of 3 s, a saturated rTorrent had 43% verified and a Transmission 86%, although neither failed a try.

**Cause.** One piece took longer than that cluster's day. Further draws of the torrent queued behind it, and each then needed a piece of its own, while a draw that was made after the pass needed none.

**Fix.** From feature level 5 a pass also ends the torrent's draws that have had no try.

**Test.** `TestASeederThatIsSlowerThanItsDrawsIsVerified`. In one rerun of the 20 minutes, all four saturated clients had 100%, and all six fakes had none.

**Cost.** A cheat that holds part of a torrent gets the queued draws too when it passes one.

**What is left.** That rerun still fails its 95%, because a firewalled Transmission had 92%. It calls each machine only once for each torrent, and missed 11 tries. A fixed port for each member and torrent has still not been tried.
Nothing was tried for the cheats that relay, share a copy or fake their large torrents.
