# The parts of a shard and of a buffer

## The problem

`torrent.Shard` had 46 fields and 305 methods, and `window.Buffer` had 169 methods. Any method could touch any field, so an invariant had no place to be stated.

## Options

| option | verdict |
| --- | --- |
| A package for peers, and one each for coverage and audits | Not built. The frozen files of level 3 read the records' fields, so nearly all would have been exported. |
| Named fields, with a forwarding method for each use | Used for the small parts: hosts, spent tokens, deferred charges, judgments and past storms. |
| **Embedded parts** | Chosen for the large ones. A part's methods can reach only its own fields, which the compiler checks, and callers did not change. |

I did not guess the borders. A script listed the fields that each method reaches, also through its calls, and a method moved if they all lay in one part.

| type | methods before | after | its parts |
| --- | --- | --- | --- |
| `Buffer` | 169 | 74 | `coverage` 41, `windowQueue` 24, `auditBook` 16, `closedAudits` 14 more |
| `Shard` | 305 | about 225 | `frame` 36, `swarmStore` 29, and 13 in the small parts |

`Shard` is still large. Most of what is left is a command, or a step of an announce that changes a record, the outbox and a count together.

## The frozen folder

`core/frozen` holds the counters of levels 1 to 3, and the first scorer and judge. The files `torrent/*_level3.go` could not join them, for the reason in the table's first row.
The second scorer and judge stay outside, since level 4 runs them.
