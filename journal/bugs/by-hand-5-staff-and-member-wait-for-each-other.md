# By hand 5: Staff and the member are each told to wait for the other

**Found by** a tester who used the console.

**How it showed.** For an own transfer or an impossible speed, staff read "released if later evidence backs it", and the member "only the site's staff can release it". A torrent's row gave only its latest verdict's reason.

**Cause.** A verdict had one outlook for every reason, and staff's table was worked out from the history alone.

**Fix.** From level 7 such a verdict says that only staff can release its bytes. Earlier verdicts are final, and keep their words. Staff's rows have `by_reason` from the ledger's own holds, with the member's sentences, and those holds also correct the table's guess at what was paid.

**Cost.** Such a verdict takes a few more bytes of history.

**Tests.** `TestStaffAreToldEachReasonOfATorrentAsItsMemberIs` and `TestStaffSeeEachReasonAndWhoIsDisabledInChromium`.
