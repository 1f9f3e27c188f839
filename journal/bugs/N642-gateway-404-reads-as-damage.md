# N642: a gateway's 404 read as a missing object

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** A gateway before the S3 store answered a plain 404 for half a second. `verify` called a sound backup beyond restoring, and `restore` advised an earlier moment.

**Cause.** The S3 library takes any 404 without S3's XML for a missing key, and the second read followed at once.

**Fix.** For every request to a bucket, a 404 with neither S3's request id nor its XML counts as a 502, and is retried. A pause before the second read would only have outlasted short restarts.

**Test.** `TestOnlyTheStoresOwn404MeansAMissingObject`.

**Cost.** A store that sends neither for a missing key can no longer be used. S3's protocol asks for both.
