# A thief without the new passkey gets an active owner convicted under it

**Found by** the tester who tried to break the fix of F1.

**How it showed.** After the passkey was replaced, the thief announced once with the old one and the owner's peer id, over IPv6. Trials under the new passkey failed to dial the owner, dialled that endpoint, and the thief read t and downloaded 3 t from the owner.

**Cause.** A peer record kept an endpoint of the other family across a change of passkey, and a trial dialled all of a record's endpoints.

**Fix.** From feature level 3 a peer that is first heard under a passkey keeps only that announce's endpoint. A trial opens on, and dials, only peers that were last heard under its own passkey.

**Cost.** After a change of passkey, and once after the switch, a peer of both families is listed in one until it announces in the other.

**Tests.** `TestATrialDialsNothingThatWasHeardUnderAnotherPasskey` in `internal/core/torrent`.
