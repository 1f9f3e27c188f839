# Promises that were weakened or dropped

**Problem.** A comparison of the manuals of 79328b7, 2b0a0042 and fcb8111c found 58 lines that had been weakened or dropped, and 33 places that promise less than the brief or contradict each other. The ids are that list's.

**Method.** A promise came back if users rely on it, and the code or a test still has it. That was checked by reading the code, and in some cases only by finding the test; none was tried on real processes. Constants that no user acts on stay out, to keep the manual short. One that was cut because the system fails it is a bug, and its words stay weak until that is fixed.

## Cut for length

| lines | given back | left out |
| --- | --- | --- |
| C2, C7, C8, C11 | A refusal names its field, scrapes are never stale, nothing may be cached, the value of `min interval` | The 503's least interval |
| C4, C20, C26, X2 | A peer replaces earlier ones at its endpoint, and loopback stays on loopback | A raw `+`, saturating sums |
| P2 | A tracker id's length and alphabet | How it carries runs |
| D15, D17, D18 | A full disk across a restart, what damage is, the scrub's rate | Voting beside damaged history |
| D19, O5 | Exits give the reason, and foreign data and unknown settings are refused | |
| W15 to W20 | Final reports at a stop, the takeover with the same spool, reports through `rotate` | Constants, and the problems that `list` explains |
| W22, X4 | Pieces are checked, and the addresses that are never dialled | The pace of reports |
| V30, V32 to V34 | A pause stops automatic bans, no conviction passes the limit, what a resume counts | The number of watchers. A pardon pays what it showed on purpose. |
| R2, R3, R5, R7 | Replay after an erasure | Sizes. "Any CPU" covers amd64 and arm64. |
| R8, R9 | `access-log` counts what it leaves out, reads `X-Forwarded-For`, and writes a private file | Its error for an empty log |
| A2, A3, X14, X15 | Linearizable reads of torrents too, and the statuses | 431, and the memory for bodies |
| A4, A6 | The same new token, and the commands' key and failover | |
| A11, A25, A30 | Hashed tokens, sessions, no secrets in the audit log | The list of logged acts |
| A18 | The cursor never expires | A missed end is a bug (R66). |
| A20 to A22, A24, A28 | The `warning` for a public torrent | The rest |
| S5, S7 | The site's totals through kills | Removals wait on purpose (N81). |
| O9 to O11, O13, O15 | `backup` verifies, holds no keys, and is exact or fails; no old node joins; `salvage` changes nothing | `verify` already says that it restores. |
| O17 | The old binary refuses switched data unchanged | |
| C12, C17 | | The promises and the announce page say what a client sees. |
| D13, D20, D21; W11, W21, W23, W26 to W32; V12, V14 to V19; X8, X9, X11 to X13 | | They are in package comments. |
| V25, V28 | | The method already says that withheld bytes are paid. Silent leechers are a bug (R39). |
| W25, W33; S3, S8, S11; S15, S16; O6; X1, X5; X6 | A probe's share, that held upload delays no download, an import's check of syntax, `pid_file`, the address that is taken from `X-Forwarded-For`, and TLS 1.3 between nodes | The other constants. Imports and tokens have newer text. |
| C17; D2 | The horizon leaves outages out, and partitions may be one-way | A replaced passkey still ages in an outage, which is a known bug. |
| A13; A16; C10, D1; V24 | | Changed on purpose: readiness, a feed that pays nothing twice, redirects, and a stricter rule for conviction. |
| S13; X18; D26 | | Timings that were not measured again. CI does not run D26's `-rebuilds`. |

## Cut because the system fails them

| lines | bugs |
| --- | --- |
| B1, B11, C16; C16's bound; C19 | Totals that are too high (R9 to R17) or too low (R19 to R29) |
| C18 | Late totals (R58) |
| C22 | The quota of peer ids (R30) |
| D2; D7 | Old disks (R2), and the wait after a reboot (R80) |
| D10, D11; D12 | Refusals in a failover by a node that is behind (R68), and a sick node that keeps its shards (R73) |
| W5, W6 | Reports that are missed, or awaited in vain (R50, R51) |
| B8, V20; V36 | Cheats that are never convicted (R48) |
| V23 | A fourth way to learn a trial's length (R35) |
| V27; V8 | Cheats that are paid (R44 to R47) |
| V37 | Honest upload that is held (R39, R41) |
| V1 | Upload without a verdict after a salvage (R7) |
| O16 | Bytes lost in a stopped upgrade (R21) |
| B6, X17 | Latency (R77) |

## Less than the brief

These 15 stay, as bugs or stated assumptions.

| lines | bugs |
| --- | --- |
| B1, B11 twice; B1 | R9 to R33. A hybrid's second hash counts nothing so that it counts once. |
| B1, B4 twice | R2, R89; R4, R7 |
| B1, B7 | R57 |
| B2; B3 | R50; R3. Inputs expire by a setting. |
| B4 | None. Corrections are staff's own, and are new entries. |
| B5 | R70 to R72. The resets of R74 are fixed. |
| B6, B10, B12 | R76, R97, R98 |
| B7; B8 twice; B9 | R35, R38; R44 to R48; R38. Nothing is charged without staff any more. |

## Contradictions

| lines | what the manual says now |
| --- | --- |
| X17 | The README has the speed of 40ace650, and says that the figures on cheats are of level 4. |
| G2 | Four missed draws with no pass do hold credit. **That weakens the promise to fit the code,** and is part of the open R40. |
| Z2, D3 | The second lost log is excluded only with three replicas. |
| Z1, D7 | The installation names the vouch. |
| D1, C11 | An acknowledgement has no `failure reason`. |
| C15, P9 | Promise 1 names the numbers that are given up, which are a known issue. |
| A31, C18 | The API's page excepts bytes that wait for proof. |
| C8, P2 | A reply usually has a tracker id. |
| O27, D2; K1, K5; V36; U3 | These had been mended already. |
| V8 | Transmission's losses have one figure now. For the outage cheats, the known issues give the worst that their tests see, and point to the evaluation for the usual figure. |
| V45, G10 | A concern changes nothing by itself. |
| W33, G6 | The budgets add up to 1.15%. The most that was measured is 0.61%. |
| A10 | Verdicts need only `read`, and show that a witness was there. |
| Z6 | The defaults suit three nodes. |
| S1 | The README and the bridge's page already state both limits (R62, R99). |

## Lines that level 5 added to the promises

| line | judgment |
| --- | --- |
| Two old disks of five | Stronger: the exception is gone. |
| Five replicas wait if two reboot beside a silent one, also after a power cut | **Weaker** (R80). It is the price of the line above. |
| A repeated join without a name is waited for | Safer, since nobody is `guilty` meanwhile. **Weaker** for a retry, which had been harmless (R51). |
| A deep buffer drains in up to 45 s, and not 35; five replicas serve 3 s after loading, and not 4 s after starting | **Weaker** (R70, R68), so the old words are back. Both are in the README's known issues, and only R70 has a test. |
| The sender of an import stays only if that may be filling its link | Stronger. |
| The time when two nodes disagree | Stronger. |
| Replay recomputes prices, except those from before level 5 | Stronger, since none was recomputed before. |
| The order of delivery decides nothing, unless a shard is late | Stronger. The exception is what is left of R55. |
| An overloaded HTTPS port keeps connections waiting | Better than a reset, but it still **breaks** the answer within 10 s (R74). |
