# A model of the black box

## The problem

A run of the black box has no seed, takes two minutes, and plays about 150 clients. A client that is miscounted once in 2,000 times therefore fails one run in a dozen, and leaves only a member's number. Two such failures were explained by guesses, and checks were eased to fit them.

## The decision

`blackbox/workload`'s tests play the workload's own clients, from a seed, against one real torrent shard behind a network that refuses, repeats and delays. They start at each feature level, switch at a random moment, and apply the checks of promise 1. A client takes about 4 ms.

The earlier models in `internal/core/torrent` had copies of some clients. They checked only final totals, and none sent `seq` across a switch, so they could not show [N340](bugs/N340-download-behind-a-missing-start.md).

The program `blackbox` still shares no code with the product. Only these tests import it.
