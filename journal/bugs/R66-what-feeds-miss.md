# R66: feeds and lists can miss things

**Found by** the developers, who documented it.

**No promise is broken,** since the manual states each of these and no total is lost. Nothing was changed.

| what is missed | why it stays |
| --- | --- |
| Peers' ends, for a reader that is far behind | `gap` and `live_since` say exactly which have ended. [Keeping every end](../peer-changes.md) would put addresses where erasure does not reach. |
| Up to a day of seeding time, for a while | It comes later. Each report is kept, so one for each announce would multiply the history. |
| A node's part of the latest announces, at its restart | They are an aid in memory. |
| A case or repair that lasts under 15 s | That wait keeps every restart from alarming staff. |

A second `restored` [repeats nothing](epoch-changes-with-a-late-founder.md) for a reader that follows the rule for restores. All rows but the third have an expected-fail test.
