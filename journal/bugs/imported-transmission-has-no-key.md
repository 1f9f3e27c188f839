# An imported Transmission that is paused during the move loses its upload

**Found by.** The tester of the clients.

**How it showed.** Its retried `stopped` came under its next peer id and was acknowledged, and 0 of 16,790,528 bytes counted.

**Cause.** A client's earlier id was found only by its key, which sites do not store.

**Fix.** From level 3 a Transmission that was imported without a key, and has not announced, is the earlier id of its member's Transmission at the same endpoint. If the site hid its address, any endpoint fits.

**Cost.** A hidden member with two Transmissions on one torrent, both paused during the move, can have one's `stopped` measured from the other's base.

**Test.** `TestAnImportedTransmissionsStoppedCountsUnderItsNextId`.
