# A member list of over 1 MiB pins the system range

**How it showed.** A `keep-whole` of 100,000 IDs was accepted. The system range could then not be moved: its drain stayed at "copying".

**Cause.** The list is one value, written past the check of a request's size, and a snapshot refuses a value over the limit.

**Fix.** All settings together may take 128 KiB, and no node joins a list that would pass 768 KiB. The rest is kept for marking nodes dead or draining, which is never refused. A longer setting can still be shortened.

**Cost.** `keep-whole` takes about 20,000 IDs at most, and a cluster about 4,000 nodes.

**Test.** `TestALongSettingDoesNotPinTheSystemRange` and `TestTheMemberListNeverOutgrowsAValue`.
