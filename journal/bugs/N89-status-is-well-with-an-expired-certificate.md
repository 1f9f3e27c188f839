# N89. With an expired certificate, the status said that all was well

**Found by** the tester who followed the manual as an operator.

**How it showed.** No client that checks certificates could reach any node. The status said that announces were acknowledged, and no log line named the certificate.

**Cause.** The expiry was read only for a metric.

**Fix.** Each node compares its ports' certificates with the cluster's time every second. It logs an expiry, and every status names it in the headline and as a repair. Below feature level 5 only the node's own status does. A front-end node's certificate is still covered only by its metric and alert.

**Test.** `TestEveryStatusNamesAnExpiredCertificateUntilItIsRenewed` in `internal/cluster`.

**Cost.** None.
