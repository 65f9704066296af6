# A13: a bucket with Object Lock took no upload

**Found** by an independent tester, a model, on unchanged relays of eb72a14f, with a mock of Amazon's documented rule.

**Cause.** Such a bucket insists on a checksum, and none was sent.

**Fix.** Each upload has `Content-MD5`. A trailer would save a read, but needs a newer server.

**Test.** `TestABucketWithObjectLockTakesUploads`. No real locked bucket was tried.

**Cost.** A volume is read once more, and hashed, before its upload.
