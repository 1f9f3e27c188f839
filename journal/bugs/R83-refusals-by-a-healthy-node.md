# R83: requests that a healthy node refuses

**Found by** the developers, who documented it.

**No promise is broken.** None of these loses or miscounts anything, and nothing was changed.

| refusal | why it stays |
| --- | --- |
| 503 for a client that has shut its sending side | It [looks like an abandoned write](K64-half-closed-write.md), which must not land. |
| 409 for a repeat under an old key | The manual says so, and the repeat changes nothing. |
| 503 in a failover at an interval under 15 s | The promises allow it. Holding an announce past its grace could count bytes twice. |
| 503 for a member with download slots, beside a silent shard | Its slots cannot be counted, and "try again" is true. |
| A closed cluster while a member shard is away in a move | The move [needs that shard's balances](takeover-closes-during-a-shards-outage.md). |
