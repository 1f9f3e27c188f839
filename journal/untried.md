# Open bugs without an attempt, and leads that nobody has followed

The README's known issues lists every open bug with its test. Those with an attempt or a proof have a file in `bugs/`. This page has the rest.

## No attempt

- Several losses that the recordings of real clients show with the `tracker id` stripped.
- An inflater that passes for a swarm's only first seeder.

## Leads

Each is from reading, or was seen once.

- A snatch with no bytes that a restore loses may be written twice.
- A proxy that changes `Host` with each request and drops the `tracker id` left 11 of 36 torrents low.
- With a hybrid torrent, aria2 announced a hash that the tracker does not know, and Transmission 3.00 announced nothing.
- A seeder whose first claim in a swarm was backed, and whose next 150 had no download at all, stayed `good`, since its belief stopped near 4%. Its bytes were held. A faker could do that.
- Since disturbed trials feed no belief, the honest members of a storm with inflaters and one slow founder are paid later: 83 and 91% in two runs, where they had 97 and 99%.
- A leader whose link is too narrow from a storm's start can keep its shards for up to 30 s, since the followers bound what they forward. The manual says about 10 s.
- On a route that became 2.1 s longer during a threefold surge, 269 and 832 announces were answered after 10 s, with no SYN dropped. The release had none, in one run.
- Over HTTPS a full link recovered after 24 s or more, on too few cores.
- `TestEachUnconnectableClientIsConvictedBehindATriplingProxyAtLevel2` failed once in four runs, at a load average of 450 on 32 cores. libtorrent had reached the bar once in 8 minutes, and must do so twice. The passing runs took 4 to 5.5 minutes.
- `TestEachUnconnectableClientIsReferredBehindATriplingProxy` failed once in six runs, on a quiet machine. Transmission was paid 1,539,329 of 3,792,195 bytes, against a bound of 1,527,692. It may be a case of [cheats that cannot be dialled](bugs/cheats-that-cannot-be-dialled-are-paid.md). The test is unchanged, and CI leaves it out.
