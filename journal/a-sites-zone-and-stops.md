# A UNIT3D site's time zone, stops and immunity

UNIT3D's PHP was read and not run. SQL stands in for its jobs.

## The time zone

**Problem.** The bridge wrote UTC's wall time. With a site and its database at +08:00, fresh rows looked 480 minutes old, and the hourly job ended 10 of 10 seeders.

| option | result |
|---|---|
| An option | Wrong by default. |
| Write true instants, as UNIT3D-Announce does | Right only if the site's zone is the database's. It breaks a site in UTC beside a database in local time, which was right. |
| Read `config/app.php`, found from `--torrents` | Not tried. The bridge may see only that folder, and the file may take the zone from the environment. |
| Take the offset from the site's own stamps | Chosen. Rows look 0 minutes old, and 10 of 10 seeders stay. |

At the move the newest stamp in `peers` or `users.last_action` is only a lower bound, since the old tracker may have stopped long ago. Rows that seem old do harm and rows that seem new do little, so a doubt is settled eastwards, or by the database's zone. Afterwards a `last_action` that is new since the last look is of the present, which gives the exact offset within a minute of a member's visit. That also mends a site that moved in earlier.

When summer time ends, no stamp is the newest for an hour, so rows are an hour ahead for that long. A site west of UTC whose database is elsewhere gets UTC until the first visit.

## Stops

**Problem.** After a restore the bridge knew a lost stop by its inactive row, which UNIT3D deletes within two minutes. 10 of 10 stopped seeders were listed again.

The bridge now keeps each end that it writes for seven days, in `lanternhold_stops`, and 0 of 10 return. That adds up to three statements to a page of peers, which was not timed. The site's rows are still asked too, since they have the stops from before this table.

## Immunity

A lapse and a restored cluster both send a peer's last announce again, and the bridge took that for a new one. `immune` now changes only with an announce that is newer than the row.

## Smaller faults of the bridge

- **Opening balances.** Making rows for all disabled members would copy accounts that the tracker never serves, and fails for one without a passkey. So their balances wait in `lanternhold_openings` until the tracker has the member. A site that moved in earlier has none there.
- **Client lists.** Only a lost prefix got a second look, so a list that allows every client was copied in mid-reload. Now any change gets one.
- **The end of a removed member's token** is dated by the cluster's clock. The other use of the bridge's own went with the covering tokens.
- **The dry run** now refuses unsettled upload as the move does. It counts missing torrent files and still exits 0, since the move goes ahead without them.
