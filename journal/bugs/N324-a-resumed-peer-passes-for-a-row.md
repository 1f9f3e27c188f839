# N324: a peer that has just resumed passes for an imported row

**Found by** the developer of the counter, in a campaign of generated histories. It came with level 5's rule for listings.

**How it showed.** A deaf Transmission resumed, and was launched anew before its next announce. The new launch lost 72% of its upload, and a copy of one of its announces counted twice.

**Cause.** A run that a redirect had confirmed began with no announce on its count, which is also the mark of a row that was only imported. The new launch took that record, was not found there by its key, and got a second one.

**Fix.** The request that begins a run is its first announce, even if it follows a redirect.

**Test.** `TestATransmissionThatIsLaunchedJustAfterAResumeHasItsOwnRecord`.

**Cost.** None.
