# Four edges: hybrids, spikes, removed nodes and the peer limit

Each was a known gap. Each was reproduced first, and then judged by what a site would expect. Two were worse than we thought.

## A hybrid's second hash

Clients announce a hybrid torrent under both its hashes. A site that sent only a `torrent` line got `unregistered torrent` on the
second, and members' tools delete torrents for those words.

| option | why not, or why |
| --- | --- |
| Derive the second hash | Impossible without the file: both are hashes of it. |
| Never say "unregistered" for a hash that was never seen | Then the tools no longer clean up real strays. |
| Have the site register both | The two announces carry the same counters, so each byte would count twice. |
| An optional `info_hash_v2` in the line | Chosen. It is a command of its own, so that the import command stays as old logs hold it. |

With neither the file nor the field the answer is still "unregistered". Uploading the file is better anyway, since audits need it.

## The spike switch

We believed that convictions between two polls passed, but that none of them was banned. The second half was wrong. A round looked at
the switch, then listed the convicted, then banned them, all on the goroutine that polls. Whoever was convicted between the first
two steps was banned uncounted: 28 members against a limit of 2 in `TestASpikeDuringARoundBansNobody`. A round now lists first, so the
switch has counted everyone on the list, and it reads the switch again before each ban.

Convictions themselves can still pass the limit. Each member shard would need a quota in its own state, and every history step would
have to record whether that had run out, or replay would differ. Even then four shards could reach four times the limit, or stop early
on a quarter each. A conviction that passes has met its own test, and a pardon undoes it, so we kept the simpler switch.

## A removed node

We believed that a removed node could do nothing, because leaders refuse its requests. It kept its links, though, and a backup stream
asked only for a valid certificate. So it could go on copying the directory, with every passkey.

| option | why not, or why |
| --- | --- |
| Certificates that expire | A node with a wrong clock must still reach its peers. |
| A signed revocation list | It needs the authority's key, which no node holds, and a way to hand the list round. |
| Drop its frames in the Host | Streams do not pass through the Host. |
| Refuse the roster's removed ids in the TLS handshake | Chosen. The roster is already on every node, and ids are never used twice. |

Refusing during the handshake, and not after the greeting, also keeps the removed node from redialling 50 times a second. Cutting it off
is safe because only a node without replicas can be removed, and the fault simulator kills it at that very moment. A node that has not
yet loaded its roster does not refuse, and the removed machine still knows the operator's token. The docs say both.

## The peer limit

Past `peers_per_member` the stalest peer is unlisted, where other trackers refuse the new one. We kept that. A crashed client stays
listed for up to three intervals and comes back under a new peer id, so a refusal would fall mostly on honest members. It would also
silence libtorrent for 30 minutes, and upload that is never counted leaves a gap in the swarm's books. The price is that the limit
protects peer lists and does not stop a shared passkey. `member peers` shows that.
