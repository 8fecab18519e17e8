# A half-copied `ca.crt` closed a node's links

**How it showed.** An independent tester of [the fix that ends connections with their authority](bug-link-outlives-its-certificate.md) was changing the authority of three real nodes, one of them down.
On the node that still had its old certificate, `ca.crt` was cut short within the second authority. It logged no warning about the file, and closed its links. No range answered until the file was mended, 12 s later. Before that fix the links had stayed.

**Cause.** The file still vouched for the node's own certificate, so it was loaded, and its unfinished end was skipped. That used to refuse only new connections.

**Fix.** A changed `ca.crt` that ends within a certificate is logged and ignored, like other broken files. The same steps then left no gap over 0.1 s.

**Cost.** Renewals wait until the file is mended. A node still starts with such a file, and takes renewals while that stays the same.
A file that is cut just between two authorities, or within the ten bytes that begin one, looks whole. To rule that out, copy it under another name and rename it.

**Test.** `TestHalfCopiedAuthoritiesAreIgnored`. The tester wrote the fix.
