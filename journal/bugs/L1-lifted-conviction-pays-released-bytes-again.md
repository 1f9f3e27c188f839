# L1: A lifted conviction pays released bytes again

**Found by** the tester who checked clients' records against the promises, from a lead of the tester of credit.

**How it showed.** Staff released 512 MiB. The member was convicted for an invention on another torrent, the leecher then reported the 512 MiB, and a revocation lifted the conviction. 1,024 MiB were awarded, half of them on the invented torrent.

**Cause.** The ledger told the judge of forfeited bytes and of bytes that staff or the observing stage had paid in one sum. The judge took late backing of any of them for that of forfeited bytes, and owed it.

**Fix.** Under `NamedDenials` the paid part has a number of its own, `Cover.Released`, and the observing stage's payments have a fate of their own.

**Cost.** None.

**Test.** `TestALiftedConvictionMakesUpForNoBytesThatWerePaid`.
