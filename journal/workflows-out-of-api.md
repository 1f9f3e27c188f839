# Workflows leave package api

Package `api` had over 13,000 lines, all with access to each other's names. A workflow now gets a package of its own, with a small struct of what it needs from the node, and `api` gives it a route.

| part | outcome |
| --- | --- |
| Held upload | Written as `api/held`. |
| Repricing | Moved to `api/reprice`, with no change of behaviour. Its calls to several shards at once went to `api/fanout`, which `api` uses too. |
| The watchman | It stays. Its three files use about 40 names from 20 others, among them cases, decisions, rotations and webhooks, so a package would be a list of callbacks. Cases and decisions must move first. |

`POST /v1/witness/assignments`, which only a witness of 0.2.0 or earlier called, is gone, and so are a witness's fallback to it and the query that read a torrent's file whole. The gates on feature levels stay, since a cluster that opens old data runs at the old level until its last node has started.
