# N10: Google's store takes no object from 32 MiB

**Found by.** The tester of outside services and libraries.

**How it showed.** At `storage.googleapis.com` each large object failed, so no base completed.

**Cause.** For that name minio-go sends an object of unknown size in one request, and then cannot compute its MD5.

**Fix.** The store cuts the parts itself, and uses the library's plain multipart calls. This was run against MinIO under Google's name, and not against Google.

**Test.** `TestALargeObjectGoesToGoogleInParts`.

**Cost.** None.
