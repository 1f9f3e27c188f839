# J56. Refused scrapes keep Transmission away

**Found by** the tester of clients and connectors, with a real Transmission.

**How it showed.** After seven minutes of 503 it stayed away for 30 minutes, and for 15 at a URL without scrapes.

**Cause.** It counts failed scrapes with failed announces, and waits longer after each.

**Still open,** and no fix was tried. The tester's stand-in answered such scrapes with 200 and no files, which brought it back in 262 s. That reply now means that the torrents are unregistered, so the promise on scrapes has to be weighed first.

**Test.** `TestKnownBugRefusedScrapesKeepTransmissionAway` in `internal/frontend`.
