# A late reply to Transmission counted bytes twice

**Found by** [a campaign of generated histories](../campaign-failures.md). It was not shown with a real client.

**How it showed.** A request over the other address family was delayed into the next run, whose bytes so far then counted twice.

**Cause.** Its reply paired the old run's counters with the current totals.

**Fix.** That reply only continues its own line. It can cost the bytes of one announce.

**Test.** `TestALateReplyToTransmissionCountsNothingTwice` in `internal/core/torrent`.
