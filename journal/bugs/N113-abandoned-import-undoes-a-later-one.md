# N113: an abandoned import undid a later one

**Found by.** The tester of the clients and connectors.

**How it showed.** The node that ran an import was paused, and the operator imported a newer export through the others. When the node woke, over half of the new passkeys were unknown again, and all 4,000 peers had the older base.

**Cause.** An import's later chunks and parts were fenced only against their own repeats.

**Fix.** While an import is open, the directory notes the ticket of each write of a member or a torrent. It refuses a chunk with a row that a later request has written, and the import ends there. That also protects a single change, such as a new passkey. Late peers are covered by the rule `LateImportsLowerNothing`.

Passing over just those rows was rejected, since the import would report success without the fields that the later write had not set. Refusing every overtaken import was rejected, since imports of different rows may run side by side. Fencing every row for good would cost memory for millions of torrents.

**Test.** `TestAStalledImportUndoesNoLaterWrite`.

**Cost.** An import of over 2,500 rows gets a 409 if the site changes one of its remaining rows in the seconds that it takes, and must be run again.
