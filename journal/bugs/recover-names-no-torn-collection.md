# `recover` named no collection that it had torn

Status: fixed.

**Found by** a review of the known limits. The manual said that a recovery can tear a collection, and left users to meet `ERR the collection is damaged`.

**Cause.** Each range is rebuilt as of a moment of its own, and a large collection lies in several. [Torn transactions cannot all be named](recover-cannot-name-every-torn-transaction.md), and collections had been counted with those.

**Fix.** They can be named, since a head and its pages lie together. One is at risk only if a bound runs through it: of a listed span, of a stretch with another best copy, of a gap that cannot be read, or of a split that the replay follows.
Such a bound is a page's key, which has the collection's. The plan and the report have a note for each, and survivors keep it with those of transactions.

A client's own key can sort between a head and its pages, if it is the collection's key, a zero byte and more. Any bound with a zero byte might be one. To name each candidate would bury the notes of a cluster with binary keys, so one note states that rule.

**Not built.** To walk each collection afterwards would say which are torn, and not only may be. But the plan could not tell it, and a tear that only loses an update leaves a tree that looks whole.

**Cost.** The entries that a replay needs are fetched once more, to find their splits.

**Test.** `TestARecoveryNamesTheCollectionsThatItMayTear`.
