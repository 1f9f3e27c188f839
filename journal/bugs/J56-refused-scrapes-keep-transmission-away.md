# J56. Refused scrapes keep Transmission away

**Found by** the tester of clients and connectors, with a real Transmission.

**How it showed.** After seven minutes of 503 it stayed away for 30 minutes, and for 15 at a URL without scrapes.

**Cause.** It counts failed scrapes with failed announces, and waits longer after each.

**Fix.** A scrape with Transmission's user agent that cannot be served gets 200 and only a `warning message`, at nodes and front-end nodes. Transmission takes that for a success, which resets its count. With the tester's script, 3.00 was back 5 minutes after the outage. Version 4 was only read: its parser takes a reply without `files`.

**Not chosen.** The tester's remedy, an empty `files`, says that the torrents are unregistered. The same reply for every client would hide an outage from monitors and proxies, and our own benchmark and reach check would have taken it for an answer.

**What is left.** Failed announces still make it wait longer, until its next scrape. Nothing helps where no node or front-end node answers, or at a URL that it does not scrape.

**Test.** `TestOnlyTransmissionsScrapesArePutOffWithoutAFailure` in `internal/frontend`.
