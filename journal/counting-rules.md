# What the axioms prove

[Counting by proof](counting-by-proof.md) says why totals rest on axioms. This page derives the rule and the twins from them, as feature level 4 first had them. `go doc ./internal/core/count/oracle` has the axioms.

## The rule

A *fact* says that the client had moved at least a certain total when it read one request's counters. That total is the highest of these:

- The request's own counter.
- An earlier total of the same counter, plus the rise since, or plus the whole counter after a reset.
- Any other earlier total.

Only the axioms make one request earlier than another. Where they leave the order of two open, the lower result of both orders counts. The member is credited
with each rise of the highest total. An identity's first announce is its base and counts nothing, because another tracker may have counted those bytes.

Each request is proven twice. What holds even for a copy counts at once. What holds only if the client still waits for the reply goes into the `tracker id`,
and counts when that comes back. The reply is a redirect if bytes depend on it now, or if the client is deaf or refused and so will bring no id back. A client that follows it proves the same.
A request from another address is never redirected if it is a repeat, or has lower counters and no event, so a URL scanner adds nothing.

### Runs in any order

Different runs move different bytes, so the total is also at least the sum of requests that are proven to be of different runs. That needs no order. Two different `stopped`s are
such a pair, and so are a `stopped` and a higher counter, two keys, and two chains of aria2's ids that are alive at once. This sum is not kept for Transmission, or for a peer id
that was imported or began before feature level 4.

For Transmission, a search tries the orders in which up to eight kept requests can have been read, and the least total counts. It gives up after 256 steps, and then adds nothing.
By the axiom Tiers, a deaf Transmission's announce without an event also follows the first request under its peer id.
A later run adds to what the search has found. A partial seed says `paused` for every event but `stopped`, so each may be a `completed` that still holds the bytes of a failed `stopped`.
By the axiom Turns, a `paused` whose reply is read follows an earlier one with zeros under the same peer id, and so holds no bytes of the run before.

An unmeasured client's sum is withheld until it has shown a reset, and then includes its earlier runs. A withheld download keeps the multiplier of the announce that reported it, if that is lower.

### Scripts

A script that tests a site should send `seq` or echo the `tracker id`. Without either, its quick runs count if each has a fresh `key`, from the third run on, or from the second if it follows redirects and its counters fall.
Otherwise they rest on the axiom of the opening, which the first replayed or reordered request ends.
After a resume, announces that could be stragglers of an earlier run wait until the run stops or passes the earlier ones.

### Imports and restores

An imported peer's counters are its base. A request from another address without a `tracker id` counts only once the peer's own address has been silent for two intervals, outages apart.
If the peer has not announced here, that request goes on from the base, as from a client that has moved. Otherwise it may be a second machine's or a replay, and is a new base.
After a restore, a deaf client's new requests count from any address, since only the lost cluster may have heard its resume.

## The twins

- A resume goes unheard, and the new run passes the old one's counters.
- An unmeasured client that is deaf or refused has only resumed within a patience of its first bytes. In the twin it keeps its totals, an earlier `started` is late, and its resume is lost.
- A run without a `stopped` ends within a patience of the next, and no chain of ids joins them. At a backup or edited URL, the twin is a slow second tier.
- A deaf Transmission's `started` came twice, so a later `stopped` that exceeds the run before may be a second tier's and hold both runs.
- A deaf Transmission's run stops within a patience of its start, and is large enough to hold the run before. In the twin that `stopped` is a retry, and the URL was replaced meanwhile.
- Transmission comes to a URL with a `stopped` that is large enough to hold the earlier runs. A second tier that was down would send that too.
- Transmission is first heard at a URL with bytes, or returns to one with a `stopped`. In the twin that URL is a tier of its own, and one was added while a reply was under way.
- Two machines run copies of one session. The one that is ahead counts, but both do if they are aria2 and echo.

**A client that breaks an axiom can be counted too high,** because a twin that keeps the axioms has moved that much.

| What breaks an axiom | The twin | What the lower total would cost |
| --- | --- | --- |
| Transmission has two tiers with one host and path, as behind a proxy that changes `Host`. It is deaf, or one tier misses a pause. | It has one URL, and a further run. | Deaf Transmissions with one URL would lose about 4% of their upload. |
| In its first 125 s a deaf client keeps its totals over a pause, its first `started` is copied, and a straggler follows. Or its URL is replaced while it retries a `stopped`. | A script resets its counters. | Scripts would lose their quick runs. |
| Only a second machine or a replay is heard of an imported peer. | The client has moved. | A peer whose row has another address would lose the bytes since that row. |

The oracle lacks a change of URLs during a reply. A step-by-step model of Transmission's announcer has that, and none of its histories may count too much.
The twins of edited URLs come from a search of those steps.
