# N3 and R88. A removed admin vouched for an old disk

**Found by** the tester of the tracker's edges, from a known limit.

**How it showed.** An admin was removed while C was down. A returned with an older disk while B was away. The removed token's vouch got 200, it was an admin again, and 5,000 acknowledged bytes read 0.

**Cause.** A vouch needs no majority, so its token was looked up in the very copy that it vouched for.

**Fix.** Only the token in the node's own `token_file` may vouch. That also excludes an operator's token that the old copy knows from a rotation. `cluster vouch --config` already used that file.

**What is left.** A machine that is restored together with an older `token_file` honours the token in it until it reaches a majority, as `TestKnownBugARestoredMachineTakesItsFormerTokensVouch` shows.

**Test.** `TestOnlyTheTokenInTheNodesFileVouches` in `internal/api`.

**Cost.** An admin's token now gets 403 from `POST /v1/cluster/vouch`.
