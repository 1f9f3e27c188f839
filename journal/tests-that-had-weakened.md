# Tests that had weakened since 79328b7

A reviewer compared every test with the release's. Where level 3 changed a rule, the test had usually moved to the new rule, and left level 2 untested. A cluster runs level 2 until its last node is upgraded.
Every restored assertion passed.

| test | what it had lost | what it requires |
| --- | --- | --- |
| Real clients and simulated communities | Conviction of cheats that cannot be dialled | The old assertions at level 2, and again at level 3 with every cheat's port open. Referral at level 3, as before. |
| Sessions: a clock that is ahead | A lone final report | It lacks a report at level 2. At level 3 it must not, since nothing was lost (K66), while a lost first or last one must. |
| Sessions: silence | That no report is refused | None at level 2. At level 3 only as a conflict, after 16 windows without the host's reports. |
| The simulator's vouch | That only a lost machine needs one | The old rule was wrong, since an empty voter must clear nobody (F2). The run itself must know that the node has rebooted since the cluster was whole, and that another has lost data. The node must wait in that very group. |
| The simulator's switch | Level 1 to 2 | 1 to 2, 1 to 3 and 2 to 3, ten seeds or so of each |
| Replay | An expired window | The old case was a missing window that passed for expired. The new one lets retention delete them, at both levels. |
| Pins | A certificate from a file | The command reads the files, so its test does. |
| A storm's single audits | Three cases | They came back with the fix for the fourth. |
| Black box: credit entries | Its guard against having no case | Only a reading under load counts. The test of membership has six or seven, so the load goes on until there is one. |
| Black box: hang-ups | Half of the answered copies of an announce | Hang-ups come beside the old announces. |

A later review found more that ran only at level 3. These run at level 2 again, with the release's seeds and limits, and all passed:

- the generated and rare histories of counting, and the torrent shard's scripted scenarios
- a lost first report, a spoiled trial, a win that was not dialled, a free download without a sample, and the end of a reply
- the scorer's limit on minting, and its conversion from version 1
- the evaluation's enemies, scenarios and recorded traces

Most other tests still run only at the newest level. Level 2 is also pinned by the release's logs and the scorer's digest.

`configure` in the black-box check's HTTPS set-up only moved.

**Holding real nodes at level 2.** They raise the level within a second of seeing each other. A setting to stop that would exist for tests alone, and the released binary would test the old code. So one of three founders never starts, and the others are vouched for.

**A wrong guess.** We first forbade a vouch while the harmed node is being replaced. Seed 28 replaces a node that was wiped before, so the run records whether it has lost anything.

## Tests that failed now and then

- **A referred member of the ring was overpaid** in one run of nine. That was [a bug](bugs/an-inflater-that-announces-first.md).
- **Transmission behind a tripling proxy was paid over half of its claims** in one run of five. By uTP it counts at most 2,764 bytes of a request, and a trial backs the whole request by design. That is two thirds of its claims until another audit comes.
  The cap of one half therefore holds for the four clients together, and each keeps the bound of its own backed bytes. The test also read the trials before the totals, so it could miss one. The failed run did not print that bound, so it may have exceeded that too.
- **`TestRefusalsCountAgainstTheRunAndAreRepeated`** failed once, on two cores that it shared with four swarms of real clients. Its run lasts a second, half of its requests took over 2.4 s, and no read was made. It is unchanged.

## Tests that had never been seen to fail

Each fix was taken out through the compiler's overlay.

| fix | result |
| --- | --- |
| An old directory in `salvage` and in `restore`, `can_lose_a_node`, a refusal's reason and its snapshot, a backup's retries and its release that is applied twice, readiness and the status beside a stopped shard, the prompt source of history | Each test fails. |
| The spool's name and its move, a list with line breaks, spilled findings that stay, go early or go while they are owed | Each test fails. |
| Edits of the client list at once | It failed with no lock, but passed without the one that orders two bridges. It uses two now, and fails without that. |
| The bridge's torrent for released bytes | It had no test. The new one fails without the spreading, and if a named release lowers another torrent's hold. |
| A page of the feed that two bridges fetch | No test failed without the check of the cursor, since the log of repeats also stops the bytes. A new one fails without both. |
