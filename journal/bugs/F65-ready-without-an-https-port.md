# F65: /readyz passes while the HTTPS port is dead

**Found by.** The testers of the core and of the clients, and the reviewer of the design.

**How it showed.** After a bad renewal and the child's end the port stayed closed, and with the child paused it stayed silent. `/readyz` passed throughout.

**Cause.** Readiness asked only the cluster. Only the child held the last good certificate, and nothing watched its heartbeats.

**Fix.** The node follows the certificate too, and hands the last good pair to each new child. It looks at the heartbeats four times a second: after five empty looks `/readyz` fails, and after forty the child is killed and replaced. Looks are counted, not timed, so a pause of the node is not held against the child. A child that does not listen within 30 s is killed too.

**Test.** `TestANodeIsNotReadyWhileItsTLSProcessIsSilent`, `TestAReplacementServesTheLastGoodCertificate`, `TestThePortIsNotServingWithoutAChild` and `TestASilentChildIsNotServingAndIsReplaced`.
