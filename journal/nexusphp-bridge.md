# A bridge for NexusPHP

## The problem

NexusPHP runs 127 of the 487 private sites that Jackett knows. Unlike Gazelle and UNIT3D it has no external tracker to imitate: `announce.php` writes the tables itself, and nothing calls out.
The source of 1.10.3 (31c176ac) was read, with the differences of 1.9.0 and 1.9.15 in the announce script and the sitewide promotions.

## The comparison with the site's own script was not made

The plan was to send one series of announces to `announce.php` and to the bridge, and to compare totals, `snatched` and Redis. The script needs Laravel 12 and `rhilip/bencode`, which come from Composer's registry.
The machine did not reach that, and Debian has only Laravel 8 and no bencode library for PHP. So **the expected values in the tests come from reading the script.** The likeliest mistakes are in the times of `snatched` and the moment of a hit-and-run.
Three differences are intended, and a comparison must allow for them: a peer's first counters stay out of `snatched`, held upload does too, and two seeding clients earn one seed time.

## Prices

| option | cost |
| --- | --- |
| The bridge writes each torrent's effective price | A sitewide promotion rewrites every torrent twice, is not atomic, and fills the audit log. It cannot price the owner. |
| `best` with the site's multipliers | Wrong: a sitewide 50% makes a free torrent cost 50% there, and `best` leaves it free |
| A multiplier for any member on any torrent, like a token | General, but a map entry and a lookup for each torrent, and no price history for repricing |
| **`replace`, and an owner with a sitewide least multiplier** | Chosen. A flag and a comparison in `Authorize`, and nothing in a shard. The three new fields are ordinary edits, so undo and repricing took no new code. |

The packed torrent had no bits left. An owner in the wide table would take 144 bytes for each torrent of such a site, so owners are a column of 8 bytes beside it, which a site without any never makes.

## Hints, and not calls

The other bridges let a call outrank the table for two minutes, because their sites call before they commit. That would be wrong here: many changes have no event, and would be undone for as long. An event is only an id, the bridge reads the row,
and its note outranks only a pass that was already under way. The same code now follows the newest torrents for a bridge that watches, which so also gets their later changes and those that are not approved yet.

The tracker cannot look a torrent up by the site's id, so a deletion's event asks for a pass. That deletes without approval only if the event came before the tables were read, and the row was gone.

## The hashes in Redis

| option | what a kill or an outage does |
| --- | --- |
| Write Redis after each commit | loses that page's ids, and with them an hour's bonus for members who have one torrent |
| Write it before the commit | a Redis that is away stops all credit |
| A queue in the database | grows by every announce while Redis is away, and its deletions contend with the exporter |
| **One row for each id, with the number of its last page** | Chosen. The copier only reads, and starts from nothing after any failure, so an empty Redis is filled again too. |

The first version set each time blindly, as the site does. While a site leaves, its own tracker already writes later times, and a last correction of seed time would have put an old one back and cost that member its bonus. So no time goes back.

## What the reading changed

- **An upsert would have broken hit-and-runs.** `INSERT ... ON DUPLICATE KEY UPDATE` uses up an id each time, and `hit_and_runs.snatched_id` has 32 bits: five days at 5,000 announces a second. Rows are inserted only where they are missing.
- The script tests a hit-and-run against the download from before the announce, and only while the peer leeches. At the default rate of 1, a plain download therefore gets none. The bridge does the same, since correcting it would start banning members on the day of the move.
- `snatched.uploaded` clears a hit-and-run by ratio. With claimed bytes a cheat could clear its own, so the bridge now also keeps the highest `credited` of each pair.
- `peers` and `snatched` have no natural primary key, and their unique keys' names depend on the site's age. The bridge looks the names up, to keep the [fixed plans](bridge.md#a-stall-on-stale-statistics).
- 1.9.0 lacks three of the columns. The section of required seeds is a fourth thing that only the script does, and is refused too.
- One stock client family has no pattern for the peer id. Taken strictly, that would allow every client on nearly every site, so its example id gives the prefix.

## Under load

`TestALargeSiteMovesInAndKeepsUp` with 20,000 members, 7,500 torrents and 100,000 peers, once, with three nodes, MariaDB 10.11, the bridge and the clients on two cores of a shared machine:
the move took 11 s, the tables were 2.1 s behind at 1,100 announces a second, and 15 s behind after 57,500 first announces in 11 s.
On the idle site, 40 new torrents were served 0.30 s after their rows on average, and 0.58 s at worst, without any event.

## The original Gazelle and GazellePW

Both keep totals in `users_main` and counts in `torrents`, which would take only other queries. But both keep torrent files in the table `torrents_files`, where the bridge reads a folder, and GazellePW has three partial freeleeches.
So the dry run and the move name them, and neither is supported.
