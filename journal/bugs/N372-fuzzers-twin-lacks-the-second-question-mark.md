# N372: a fuzz target took a second `?` for a fault

**Found by** five minutes of each of the 17 fuzz targets. The other 16 found nothing.

**How it showed.** `FuzzAnnounce` failed after four minutes on `uploaded=0?downloaded=0`.

**Cause.** The parser reads that `?` as `&`, as [the manual](../../docs/announce.md) says. The target compares it with `net/url`, and had not been told of the rule.

**Fix.** The target applies the rule with an expression of its own, and still compares every query.

**Test.** Such a query is a seed of `FuzzAnnounce` in `internal/frontend/query`.

**Cost.** None. The tracker is unchanged.
