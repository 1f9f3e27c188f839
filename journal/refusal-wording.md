# Refusals that members' tools take for a removal

## The problem

After a passkey reset, real tqm with the filters of its README deleted 3 of 3 torrents and their files, because the refusal was `unknown passkey`. A comment had warned of "unregistered" and "not found", and nothing checked it.

## What the tools do

These were read in their source. None was run for the fix.

| tool | deletes on | spares |
| --- | --- | --- |
| tqm, `pkg/config/torrent.go` | 32 phrases as substrings, among them `unknown`, `uploaded`, `dead` and `dupe` | a torrent whose trackers all sound down, as with `bad request` |
| qui, package `qbittorrent` | those and six more, among them `other:` | a message with `passkey` |
| qbit_manage, `modules/util.py` | 17 phrases, among them `truncated` | a message with `passkey` |

Two of our messages matched: `unknown passkey`, and each refusal of the parameter `uploaded`. A shard also passes a decoder's error on, in whatever words its release has.

## Options

| option | result |
| --- | --- |
| Reword the two | The next message repeats the fault. And a refusal must name its parameter, which scripts rely on. |
| Replace any matching message by a general one | It hides the parameter too. |
| Break the word with an invisible character | Neither a tool nor a script finds it, and terminals show rubbish. |
| **Reword what can be, and add to any other match a clause that all three tools spare** | Package `removal` decides. One test runs it on every text in the source, and one plants a phrase in each input of clients and staff. |

A 503's reason is a constant and is not checked as it is sent, since an overloaded node sends many.

## What is left

A malformed `uploaded` still reads as a removal to a qui from before its exception for passkeys, and to tqm if the torrent has another tracker that works.

Staff's reason for a deletion follows `unregistered torrent` as they wrote it. With a word such as "down" in it, tqm keeps the files. We left that, since it loses nothing.
