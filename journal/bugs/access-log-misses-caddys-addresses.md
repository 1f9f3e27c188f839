# access-log misses Caddy's forwarded address

**Found by.** The tester of the operator's tools, in the second pass over 79328b7.

**How it showed.** Behind a proxy the trace had 127.0.0.1, and a log of a Unix socket was unreadable.

**Cause.** Only nginx's names for the header and for a socket were known.

**Fix.** Caddy's are read too, and Traefik's for the header.

**Test.** Two cases of `TestEveryFormOfALineGivesTheSameAnnounce`.
