# A restore of a prefix failed for good on a dead page

**Who found it, and how it showed.** An independent test of the operator's tools. A list with a key of 4,060 bytes was deleted just before a backup. A restore with a longer `--into` wrote some keys, and then failed each time, 3 of 3.

**Cause.** The check looked at the length of heads, and the dead pages had none. Their new keys were over the limit.

**Fix.** The load drops a page whose key would be too long. If its head were in the backup, the check would have refused that.

**Test.** `TestAPageThatWouldBeTooLongIsDropped`.
