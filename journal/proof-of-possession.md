# A free download waits for proof

From feature level 6 a piece of another torrent no longer vouches for a free download: see [own-pieces.md](own-pieces.md).

**Problem.** Level 2 paid a free download whose audit was missing after six ages, and blamed one whose audit had met nobody (F26, F27, F47).

**Rule.** Something missing holds bytes, and counts neither for nor against anyone. The table in `docs/method.md` has the cases.

| question | options | choice |
| --- | --- | --- |
| Who was asked? | Infer it from finished audits, or record the open ones | An audit of a member that goes silent never finishes, so a window's inputs list the open ones. |
| A downloader that nobody asked | Pay it at age 6, or hold it | Hold it. A `left` that shows no whole piece avoids the audit, and so does a spent budget. A sample of the swarm's newcomers still speaks for those who neither left nor were asked, or a freeleech storm could not be paid. |
| A torrent without its file | Hold for good, mark it in each announce, or let the planner say so | The planner says so, and also tells a shard without assignments that the site has witnesses. If it is silent, the bytes are held. |
| When is an audit failed? | On any handshake, or after a wait | After 30 s of wanting, or junk. A witness that is stopped just after the handshake shows nothing. |
| Asking again | Only for unsealed claims, or while bytes are held | While bytes are held, up to eight times. The planner passes over members that are proved. |
| A storm's first seeder | Probe it early, or ask for one piece | One piece. A probe of a full line would read low, and then bound its pay. |

**Cost.** With audits, on 400 members, two days and seeds 11 and 12:

| | level 2 | level 3 |
| --- | --- | --- |
| Honest bytes credited in `freeleech-site` and `vanishing` | 100%, 99.87% | 99.99%, 99.62% |
| Bytes that witnesses take in `freeleech-site` | 0.28% | 0.34% |
| `ring-dataless`: fake bytes paid, and suspects of 80 | 12.8%, 41 | 15.9%, 2 |
| `minters-free`: fake bytes paid, and suspects of 4 | 0%, 4 | 0%, 0 |

An account that refuses every connection cannot be told from an honest one that is offline. Its download excuses a gap, so a ring of such accounts is not suspect, and in a swarm with real leechers it shares their backing. On 1,000 members and seeds 31000 and 31001 its pay rose from 2.8 to 13.3%. Weighing that excuse as a feigned one, against claimants that have never sent a piece, brought it to 8.4%, and the later rules on the slack and on records to 5.4%. [No longer taking its free download for a sign of the data](who-gets-the-slack.md) brought it under 1%.

**Storms' suspects.** Two storm tests each found one honest suspect once the audits' draws had changed. One was a seeder whose claim was too small ever to be probed, which is now held without blame. The other had sent a good piece and had no audit that counted, as in [unaudited suspects](unaudited-suspects.md). The regression alone now leaves such a member odds of honesty of at least one to two.
