# Counting a script's quick runs

A tester played 16 plain histories on real nodes, under six peer ids, at two paces, and with `seq`, with ids, or with neither (768 cases, model-labelled).
At the default interval 260 were wrong under counting by proof, and either too high or unlike level 3. The commonest was `started`, 10, `stopped` 30, `started`, 7, `stopped` 12 without ids,
which counted 30 and not 42. All its requests lie within one patience, so no ticket and no grace can order them. A site's integration test sends just that.

| option | such cases | too high in generated deaf histories |
| --- | --- | --- |
| Different `stopped`s of a measured client are different runs | 180 | none |
| Also, for a patience after any `stopped` and a start with zeros, a request that cannot be of the ended run is of the next | not measured | 8 of 1,100 with losses |
| The same, but only in an identity's first patience, and while all has come in order | 44 | 1 of 2,500 with losses, and the same seed with delays |
| Also, an unmeasured client must show a lower counter or a new start (chosen) | 52 | 0 of 30,000 short ones |

The wrong guess was that a request outside the ended run must be of a later one. It can be a straggler of an earlier run, and real histories have many of those.
The one high of the third row was a client that keeps its totals, which a copy of its first start makes look like one that resets.

What is left is a crash under a new key, and an unmeasured client whose second run is first heard above its first run's total. The first looks like a client with
a key for each address, and the second like one that keeps its totals.
Eight of the 52 are too high at both levels: a script with a measured peer id that echoes and keeps its totals, which breaks the axiom Resume.
