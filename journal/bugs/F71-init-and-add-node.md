# `add-node` refused a retired address, and `init` took two hosts

**Found by** the tester of the operator's tools.

**How it showed.** A retired machine could not come back under a new id. A cluster of two called itself fully replicated, and could not lose a node.

**Cause.** `add-node` copied the last folder's peers and then found the address twice. `init` did not count its hosts.

**Fix.** `add-node` leaves out the earlier holder of the address; `cluster add` still refuses it while that node answers there. It also counts on from the highest folder, so a deleted folder does no harm. `init` takes 3 to 64 hosts.

**Cost.** A trial with fewer nodes needs `lanternhold up`.

**Test.** `TestARetiredMachineComesBackUnderANewID` and `TestBadSettingsCreateNothing` in `cmd/lanternhold`.
