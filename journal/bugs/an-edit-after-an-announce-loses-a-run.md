# Editing or removing Transmission's URL lost what it had announced

**Found by** the recordings of stock Transmission 3.00, and by the generated histories for repeated edits.

**How it showed.** Three recordings lost a quarter or a third of their upload: an edited URL, a new passkey, and a first URL that was removed after a second was added.

**Cause.** A start without an id might be a second tier's slow one. So it got no id until the mark had stood for a grace, and the counter took the new tier's bytes for the old one's.

**Fix.** A change of the URLs loses all ids, so what has none because of it was sent after the lines before. It goes on from their mark at once: see [the design](../placing-transmission.md).
Within 2 minutes of a start those bytes are withheld until the new line is seen to lag. A passkey that was refused with an id ends that doubt, since the new one is younger.

**What is left, and why no fix is possible.**

- A start, 50 bytes at 30 s, a start at another URL at 40 s, and a `stopped` there with 80. After an edit that is 130 bytes. A second tier whose start took 40 s sends the same for 80, if the first tier fails from then on.
- The first URL reports 60, a second is added, the first reports 120 and is removed, and the second reports 50 and 100. If it was added at 100 that is 200 bytes, and if at 70 it is 170. The lower counts.

**Tests.** `TestRecordedClientsAreCountedExactly`, `TestAnEditSoonAfterAnAnnounceLosesNothing` and `TestRepeatedEditsLoseNothing` in `internal/core/torrent`.
What is left is `TestKnownBugEditingTransmissionsURLsSoonAfterAStartLosesBytes` and `TestKnownBugRemovingTransmissionsFirstURLLosesBytes`.
