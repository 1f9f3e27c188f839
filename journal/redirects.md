# Where a redirect points

**Problem.** The counter asks for a redirect when only a returning ticket can prove that a request is fresh. The URL holds the passkey, and the node may not know the URL that the client used: a proxy may have changed
the scheme, the host and the path, and `Host` is whatever the sender wrote.

## Options

| `Location` | what is wrong with it |
| --- | --- |
| Absolute, from `Host` | A forged or cached `Host` sends the passkey elsewhere. The scheme is unknown behind a proxy. |
| The request's own path | `//other.example/PASSKEY/announce` is a valid path here, and a host to a client. A rewritten path leads nowhere. |
| The last segment and the query | Right unless a proxy renames that segment. |
| The query alone | Right behind every proxy, if the client resolves it as RFC 3986 says. |

Debian's four clients were sent the last two, and `./SEGMENT?query`, from `/t/announce/KEY`. This is where each came back.

| | libtorrent 2.0.8 | aria2 1.36 | Transmission 3.00, rTorrent 0.9.8 |
| --- | --- | --- | --- |
| `?query` | `/t/announce/` | `/t/announce/` | `/t/announce/KEY` |
| `KEY?query` | `/t/announce/KEY` | `/t/announce/KEY` | `/t/announce/KEY` |
| `./KEY?query` | `/t/announce/./KEY` | `/t/announce/KEY` | `/t/announce/KEY` |

So no form suits every client behind every proxy. The first guess was to choose by whether a proxy is in front, but a proxy need not show itself.

**Chosen.** The query alone, and the last segment too for peer ids that are known to drop it. BiglyBT and Vuze are among them from what is known of `java.net.URL`, and were not measured. Other programs that embed libtorrent have other peer ids,
so the port also takes a ticket whose path has lost its last segment, and puts the passkey into the query if that segment was the passkey. Two cases still fail for up to three announces, after which the counter stops asking:
a known dropper behind a proxy that renames the last segment, and an unknown one behind a proxy that routes by it.

Every byte of the query outside `A-Za-z0-9%&=+?-._~` is escaped. That ends header injection, fragments, and the search for `://` by which some clients decide that a reference is absolute.

## The body

A client that ignores the status still finds peers, since the redirect holds the whole reply. The port never redirects a request that has a ticket, whatever the shard says, so there is no loop.

## Mirrors

Nothing in a mirrored request shows that its reply is thrown away, so the shipped configuration adds a header. It is believed from anyone, since it gains a client no more than forging `uploaded`.

## Measured with real clients

`TestRealClientsAreCountedExactly` played 68 to 70 scripts for each row on three real nodes. Level 3 ran the same scripts. Timing differs between runs, and so does whether a client reports its last bytes.

| way to the node | interval | exact at level 3 | exact at level 4 | upload lost at levels 3 and 4 | redirects in about 800 announces |
| --- | --- | --- | --- | --- | --- |
| direct | 30 min | 64 of 70 | 62 of 68 | 1.6%, 1.5% | 0 |
| direct | 6 s | 63 of 70 | 60 of 68 | 1.8%, 2.1% | 1 |
| beside a scanner | 30 min, 6 s | not run | 62 of 68 in each | 1.5%, 1.6% at level 4 | 1, 0 |
| nginx | 30 min, 6 s | not run | 63 of 68 in each | 0.9%, 1.3% at level 4 | 1, 2 |
| nginx that drops ids | 6 s | 62 of 70 | 62 of 68 | 2.3%, 1.6% | 0 |
| nginx that drops ids | 30 min | 59 of 70 | 49 of 68 | 3.3%, 8.9% | 19 |

None was too high. The losses that were read are of three kinds: bytes that the client never reported before an exit or an edit, a removed URL whose bytes a second tier could have had too, and
rTorrent's quick resume at a refused URL. In the last row the scripts pause and resume within seconds, which is far inside both the grace and the patience. That row began at 18 of 69 and 26%.

The first run found one total that was too high, for Transmission without ids, whose refused `stopped` had not reset its tier. Imitated clients beside a scanner found 8 of 60 raised, all with Transmission's peer id. After the counter's fixes none was.

## A replayer that follows redirects

The black-box check first sent its replays through the same client as everything else, from the same address. Its imitation of aria2 was then counted 20 to 29% too high, since an old `stopped` got a redirect and its ticket came back.
That breaks the axiom that only the sender acts on a reply, so its replays now follow nothing.

## The form of a redirect

- A redirect is no acknowledgement. The request that follows it gets one, or a refusal, and never a second redirect.
- The redirect's body is the whole reply, peers included, and its request is counted as far as it can be without the ticket. A client that does not follow is then counted by the grace, and gets no more redirects after three.
- A ticket counts only from the address that it was given to, so a program that replays URLs elsewhere adds nothing.
- `Location` is relative, and names no scheme, host or folder. It is the query alone, which keeps the path that the client used, however a proxy has rewritten it.
  libtorrent, aria2 and BiglyBT would drop the path's last segment then, so theirs repeats it. A proxy may change any part of the path but that one.
- A request whose query has over 1,200 bytes is never redirected.
