# A swarm's page stopped at 200 members without saying so

**Found by** the first test of a storm in the console.

**How it showed.** A storm of 1,500 listed 200 members, as if there were no others.

**Cause.** The reply did not say that its list was cut.

**Fix.** It has `partial`, and the page says so.

**Test.** `TestAStormsPagesAgreeWithTheAPI`. Its neighbours cover earlier convictions and drawn isolations, where nothing was wrong.
