# Open bugs without an attempt, and leads that nobody has followed

The README's known issues lists every open bug with its test. Those with an attempt or a proof have a file in `bugs/`. This page has the rest.

## No attempt

- Several losses that the recordings of real clients show, most of them only with the `tracker id` stripped.
- The black-box check reads each statement twice at the end. That satisfies its guard against having no cases of "credit entries never change", which should count only readings under load.
- K64's forgotten key was weighed, and nothing was built.

## Leads

Each is from reading, or was seen once.

- A snatch with no bytes that a restore loses may be written twice.
- A proxy that changes `Host` with each request and drops the `tracker id` left 11 of 36 torrents low.
- The feed scores the window of a change of `site_id` again for each page that needs it, which may hold up transfers in a storm.
- With a hybrid torrent, aria2 announced a hash that the tracker does not know, and Transmission 3.00 announced nothing.
- A seeder whose first claim in a swarm was backed, and whose next 150 had no download at all, stayed `good`, since its belief stopped near 4%. Its bytes were held. A faker could do that.
