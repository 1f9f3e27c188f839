# N244 and N246: an expired intermediate blocked a renewal, or went unnoticed

**Found by** the tester of the operator's tools.

**How it showed.** A sound certificate from a private root was refused in favour of a chain that no client accepted. When the upper of two intermediates expired, the status stayed well.

**Cause.** A renewal asked only whether the server's own certificate was current. [N170](N170-expired-intermediate.md) left upper intermediates out, to spare cross-signatures.

**Fix.** Both use one expiry. Any certificate counts toward it at whose end this machine stops trusting the chain.

**Test.** `TestAnExpiredUpperIntermediateCountsAndBlocksNoRenewal`.

**Cost.** None. Under a root that the node does not trust, an upper intermediate still passes for a cross-signature.
