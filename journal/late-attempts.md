# A late attempt at a write undoes nothing

**The problem.** Pause node 1, enable a member with all URLs, disable it through node 2, and resume node 1. The member was enabled again.
The request had waited in node 1's socket, and each attempt drew its own act id.

| option | why not, or why |
| --- | --- |
| A version or `If-Match` on each object | Every site would have to read before it writes, and imports have no one object. |
| A deadline in the request | It compares the client's clock with the cluster's, and a site with a wrong clock could write nothing. |
| Drop a write whose client has closed its connection | Kept, since it also helps clients without a key. Alone it misses a partition, where no FIN arrives, and a pause after the check. |
| One key for all attempts, checked in Apply | Chosen. Only Apply sees every attempt in one order. |

These were weighed on paper; only the last two were built.

**Deriving the act id from the key was not enough.** Reading each handler as a late attempt found five more ways.

- The directory remembered 8,192 acts, which one import of torrent files pushes out. It now keeps a day's, up to 250,000.
- A second attempt drew a second token, and its command was then skipped as a repeat. The client would have got a token that was never stored.
  Tokens now come from an HMAC of the request under the caller's own token. The stored hash of that token would not do as the secret, since backups hold it.
- An attempt that is refused (404) or has nothing to do (the file is there) left no trace, so an earlier one could succeed later. Both are now recorded.
- Deleting a torrent skipped the directory's step and still emptied the swarm of a second upload.
- Opening balances and the roster are in other groups, which know no act id.

**What remains.** For that last pair, and for emptying the swarm, the handler asks the directory first. A node that is paused between that question and its
command can still apply it late. Closing that needs the act id in those groups' own commands.

The request's context cannot tell that a client has left: net/http starts watching the socket only once the body is read, so a handler that asks at once
races with it. `POLLRDHUP` answers from the kernel. It cannot tell a half-close from a close, so such a client gets a 503.

## Idle connections

A limiting listener made the 4,097th connection wait for one of the others to end. A cap for each address would have throttled a load balancer or a site,
which are one address each. Evicting the oldest idle connection lets a flood push out everybody's. So the victim comes from the address with the most
connections that serve no authenticated request. That includes those that never finish a header or a body, which net/http calls active.
