# The parts of a torrent shard

## The problem

`core/torrent` had 135 source files, and `Shard` had about 270 methods, each of which could reach all state. Twelve files read the rows of packed swarms, so their layout could not change.
Counting and pricing took a swarm as an argument, so nothing showed what they depend on.

## Options

| option | verdict |
| --- | --- |
| Packages of functions that take the shard | Not built. It would be one type under several names. |
| Interfaces between the parts | Not built. An announce crosses a border about 40 times, and nothing would inline. |
| `Shard` embeds its parts | Not built. Several hundred methods would become part of what callers see. |
| **A struct for each part, with its own state and pointers to the parts before it** | Chosen. `connect` sets those pointers after each copy of a shard. |

A program that knew the types moved the declarations. It exported only what another package used, and listed each use that crossed a border the wrong way. By hand there were then four things:

- `account` gets a `Client`, which is eight facts about the record and the few listed peers at its endpoint. The one place where pricing edited another record is now in the root.
- Walks over rows became methods of `swarms.Store`, such as `Sweep` and `VisitOpen`.
- Each part codes its own fields, and says what a split does with them. The root keeps their order in a snapshot.
- The policy and the clock needed a seventh package, `frame`.

`swarms` imports `account`, and not the other way round, so that it can check the accounts of a snapshot and decode them for every part.

No digest changed, and no caller: `names.go` has an alias for each message that moved.

## What it costs, and what is left

Levels 1 to 3 stay in the root, in files named after them. They use much of `identity` and `swarms`, which therefore export more than level 6 needs.
A few of the parts' fields are exported for the same reason, or for the root's own commands.
