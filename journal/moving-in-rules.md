# What an import, a proxy and a client mean

## An absent field leaves a rule alone

A line used to state all of a torrent, so reconciling from an export without `freeleech` ended every freeleech, and other rules were dropped as unknown fields.
Keeping that meaning for all rules would have let the same export enable every disabled member. Now a line sets what it names. A site that relied on absence must send `false`.

Both Gazelle and UNIT3D keep the files of deleted torrents. Refusing to revive known deletions was our first plan, and it misses the move itself: a torrent
deleted before the move is unknown, not deleted. So the lines, when given, are the list of what exists. A plain `PUT` still revives, since that is a site's second upload.
Its rules are reset then, not at the deletion, so that a deleted freeleech torrent's last announces stay free.

## A proxy's address is reported, not refused

We could refuse an announce from a trusted proxy that names no client, or whose headers disagree. That is loud, but it turns a site that works badly into one that does not
work after an upgrade, and it costs members their bytes. A CDN's own header cannot be believed either, since any client can send it to the origin. So the announce counts, and
the node logs why its address looks wrong. The alert needs a tenth of all announces, so one member with a forward proxy does not fire it.

## Two readings of a plus

7.5% of hashes hold the byte 0x20, which form encoders write as `+`, while other clients leave a real `+` unescaped. No rule on the text separates them. The directory does: the
literal reading is tried first, and the other only if that names no known torrent. Other announces pay for one scan of 20 bytes.

## `min interval` is always sent

We had left it out to spare rTorrent a long wait after a failure. Its source assumes 600 s when the key is absent, so that caused the wait. At 300 s it retries in seconds.
The price is that aria2, and rTorrent while short of peers, announce every five minutes.

## A lone certificate

Verifying a renewal against the system's roots would refuse every private authority. So a renewal is compared with the certificate in use: it must be in date, and
have its issuer beside it if that one did. At a start there is nothing better to serve, so the node only warns.
