# Harvesting addresses: deposits for peer lists (not taken)

## The problem

A member that starts every torrent of a small site, as a leecher or as a seeder, learns most members' addresses. [The budget of seeders](bugs/R92-harvesting-across-torrents.md) is too large to bind there. A remedy must not slow a new seedbox.

## The attempt

A member may have been shown 400 addresses on torrents where it has since moved nothing. Its first byte on a torrent returns that deposit. Beyond that it gets no peers, or the ten whose members rank first under a key of its own, so that swarms repeat the same ones. In a third variant it is not listed either.

The site was one shard with 1,000 torrents of 3 to 50 seeders, drawn unevenly from 5,000 members, and 3 leechers on every third. There was one seed. Each cell has the addresses that the harvester was shown, and then the members who were told to call it in the next round.

| past the deposit | poses as a leecher | poses as a seeder | a leecher that claims a byte on each torrent | a new seedbox begins 100 downloads |
| --- | --- | --- | --- | --- |
| today's lists | 4,754 and 4,754 | 773 and 763 | 4,754 and 4,754 | 27 peers for each |
| no peers | 321 and 4,754 | 376 and 763 | 4,754 and 4,754 | 88 get none |
| ten by rank | 2,626 and 4,754 | 773 and 763 | 4,754 and 4,754 | 12 peers for each |
| no peers, and unlisted | 321 and 321 | 376 and 374 | 4,754 and 4,754 | 88 get none, and no caller |

## Why it failed

- A shorter list hides nothing from a harvester that listens, since everyone who is told of it calls.
- Leaving it unlisted works, and stalls 88 of the seedbox's 100 downloads until their next announce.
- One false byte undoes every variant. Returning the deposit only for a verdict or a witness's proof would stop that, and make the seedbox wait for windows.

Until its first bytes, a new seedbox sends what a harvester does. So both known bugs stay open. The patch, with its measurement, is [deposits-for-peer-lists.patch](patches/deposits-for-peer-lists.patch).
