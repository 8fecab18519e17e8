# A refused write of a manifest is repeated without its condition

**Found by** reading, in a study of 0.4.0.

**Cause.** Some services have no conditional writes, so `Put` tried again without the condition after any final error. A passing 403, as when credentials lapse for a moment, could thus let [a late manifest](late-manifest.md) replace that of another backup.
A directory did the same after any failure of `link`.

**Options.** The study proposed to do so only after 400 and 501. But S3 also answers 400 for an expired token or a wrong checksum.

**Fix.** `Put` does without the header only after 501, or after a 400 whose code says that the request was not understood. Even then it first looks whether the file exists, and so does a directory.
On such storage only a file that appears between the look and the write can be replaced, and `replaces-ID` covers that as before.

**Test.** `TestAConditionalPutToS3ReplacesNoFile` failed before, for each of 400, 403, 404 and 501. The codes are from services' documents as remembered: none but a mock was tried. The change for directories has no test, since it takes a file system without links.
