# A resumed restore of a prefix exited with 0, and most keys were missing

**Who found it, and how it showed.** An independent test of the operator's tools. The manual goes back to a backup by `DELRANGE` and a restore. That was interrupted, and both steps were run again. The cluster had 5,565, 11,130 and 11,130 of 20,000 keys.

**Cause.** The record said which parts were loaded. Unlike the target of a whole restore, a prefix is open to clients meanwhile, so that proves nothing.

**Fix.** Every run goes through all parts, with new IDs for collections, as one after a recovery did already. To do so only for an empty target would have missed one that was partly cleared.

**Cost.** A second run reads all of the prefix's parts twice. It writes only what is lacking, and the pages of collections.

**Test.** `TestARestoreOfAPrefixIsWholeIfItsTargetWasClearedAgain`. `TestAPrefixIsRestoredBesideCollections` lost its kill here, since a second run would write again the pages that a wrong collector had taken. [It has that back](resumed-add-revives-keys.md), and counts the pages.
