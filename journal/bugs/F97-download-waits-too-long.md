# F97: download waits longer than the promised five hours

**Found by.** The tester of the bridges.

**How it showed.** At an interval of 45 minutes it waited 6.3 hours, to scale.

**Cause.** A member had one deferred total, so later download waited for that and then a whole delay more.

**Fix.** A member has up to five, a quarter of the delay apart. The same run gives 3.9 hours.

**Test.** `TestAnHonestRatioNeverDipsAndNoDownloadWaitsForLong`, whose bound went from twice the delay to 1.25 times.
