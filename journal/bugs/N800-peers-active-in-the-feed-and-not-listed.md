# N800: 23 peers were active in the feed and not listed (the checker's fault)

**Found by** the tester who checked a record of clients' requests against the promises, in a run of 600 s on six nodes in three zones.

**How it showed.** At the end the checker reads `/v1/peer-changes` to its end, and then each member's own list of peers. For 23 members the feed had an active peer that the list lacked.

**Cause.** The two reads were up to 105 s apart, since that cluster has 30 ms between zones and the run had over 6,000 members. A silent peer is unlisted after 660 s, by a sweep that comes every 30 s.
The feed was read at 770 s. The three members that the record names were last heard at 83, 87 and 98 s, and their lists were read at 789 s. So their peers lapsed between the reads. A shorter run ends before any peer can lapse.

**How that was confirmed.** The same seed was run again for 600 s, with a checker that reads the feed once more afterwards. This time 19 members differed, by 26 peers.
Every one had been silent for over 660 s when its list was read, and the feed had the end of every one. No peer was listed without an active row. The run passed all 70 checks.

**Fix.** The product needed none, so there is no cost. `internal/core/torrent/changes_test.go` reads the feed between lapses and sweeps.

## A doctored record that passed

The checker tests itself by spoiling a record in 52 ways, and twice missed the change of a verdict. It spoilt the last verdict that had been read, which had been read only once, so nothing could differ from it.
When it spoils one that was read twice, it finds all 52 in the same record.
