# N95: WebTorrent followed a redirect to a 404

**Found by** the tester who followed public reports.

**How it showed.** A resumed download of WebTorrent 1.9.7 got no peers.

**Cause.** It sends a relative `Location` unresolved.

**Fix.** Versions before 2, and WebTorrent Desktop, are not redirected. An absolute path would break behind a proxy that rewrites paths, and accepting an empty path would not help behind one that refuses it.

**Test.** `TestSomeRequestsAreNeverRedirected`.

**Cost.** Their restarts are counted without a ticket's proof, as they were in effect before.
