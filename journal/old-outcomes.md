# Remembering every idempotency key

## The problem

The directory kept a write's outcome for a day or 250,000 writes. A later attempt under the same key took effect again, and could undo a newer decision. [An earlier entry](bugs/K64-half-closed-write.md) shows that bounded state cannot mend that.

## Options

| option | result |
| --- | --- |
| Keep all outcomes in memory | They take 80 bytes each on every node, without end. Not built. |
| Read the archive in the command | A replica may lack its history while it applies, so replicas would differ. Not built. |
| Look the key up first, and trust the answer | A node that pauses between the lookup and the command repeats the bug. Not built. |
| **Look it up first, and carry the lookup's position in the act** | The command refuses if an outcome from that position on has left memory. |
| Put an old outcome back in memory, and repeat the write's later steps | It would give the old 200 again. But the other groups keep their tickets for a bounded time too, so a step could run twice. A late repeat gets 409 instead. |

The archive grows by one small row for each write, beside the larger row of the audit log. A keyed write costs one more read of the directory.

## Wrong guesses

- The first version looked up every keyed write. `cluster vouch` is keyed, and is needed just when the directory has no leader, so no cluster could be vouched for. No test showed it; a script with real nodes did. Offline operations now go on without the lookup.
- For an act that is still in memory, the lookup first returned the oldest position. A busy directory drops one outcome for each that it adds, so a repeated import would have advanced one chunk for each attempt. It now returns the act's own position.
