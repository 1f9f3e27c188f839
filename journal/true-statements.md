# Addresses, readiness and figures that were false

All were met on a running cluster, or in others' documentation.

## Addresses that nobody can dial

Behind Cloudflare's Pseudo IPv4, libtorrent was listed only in 240.0.0.0/4 on 20 of 20 torrents. The announce port now drops such peers from lists at any level, and level 6 keeps them from replacing a real endpoint.
The kind is 0.0.0.0/8, 192.0.0.0/24, 224.0.0.0/3, ff00::/8, and ::/7 but for loopback. We first took all IPv6 outside 2000::/3 that is not local, which emptied the lists of a site on Yggdrasil. The ranges for documentation and benchmarks stay dialable, since test networks route them.
Believing `CF-Connecting-IPv6` would list the true address too, but any client can send that header behind another proxy. Refusing the announce would lose its bytes.

## An expired certificate and `/readyz`

Nodes mostly share a certificate, so it expires everywhere at once, and [a balancer then drops them all](readiness.md). That harms nobody if every announce fails anyway. It does if some come by a plain port, or by a proxy that does not check the certificate. Such a node fails only while another serves with a current one.
Failing only in that case everywhere would leave a single node ready while it serves nobody.

## The alert on certificates

A week is longer than a six-day certificate lives. It now also needs less than a quarter of the life to be left, since clients renew with a half or a third left. It is written with `unless`, so that it still fires for a node that lacks the new metric.

## A deleted Discord webhook

A stand-in got 12 calls in 105 s. After a 401 or 404 with Discord's code, or one that a test gets too, the node now waits for an hour or until the webhook is replaced. Stopping for good would lose events if a proxy had given that answer. Our first fix took every 404 for a deletion, which let one refused event hold up the others.

## The reason for held bytes

A verdict's reason is fixed, so it said for good that downloads were unreported. Having the scorer send a finding whenever a reason changes would alter recorded results and add to every member's history. So the API reads the swarm's scorer state when staff ask, at one query for each held torrent on the page.
That state does not have the members' records. For a free download the text therefore names both pieces that may be missing, the downloader's and the uploader's.

## "Leads no shard"

Going by the node's count of shards would change the sentence as leaders move, and each new sentence is a new webhook. It now says what is always true.

## Cases under `observe`

`withheld` was truly 0, so it stays. Cases have `unbacked` beside it, and are ranked by that next.

## Hidden downloads

A record's multiplier can fall after a charge, so the cost cannot be worked out later, and level 6 stores it. Earlier charges are shown at today's multiplier.
A cancellation is an order with a negative amount, which needs no new kind of step. It is logged before the shard has the dismissal, as an order is, so both say "up to". Refusing the dismissal would have left no way to take back a mistaken order.

A concern was only ever opened. The round that opens them now also withdraws those without a case, but only when every torrent shard has answered in full. That also ends the concern about a case that has expired unread, whose page would be empty.
