# An old disk was not judged if its node had been trusted before

**Who found it.** An independent test of the core, by reading [the record of trust](trusted-old-disk-raises-no-warning.md).

**How it showed.** B's sound disk is trusted once. Later an older disk of B is trusted, costs a write, and stops. A, which had seen B get further, returns, and never judges that disk.
On real nodes `status` still warned, since A's log happened to say that the write had committed. Without that, the loss is silent.

**Cause.** Nodes kept one history for each store, and took another only if it had more boots. But an old disk counts again from where it was. So the very histories that matter were dropped, even by the trusted node itself.
One with more boots could likewise replace the record of an old disk before the witness was back.

**Fix.** A history replaces only those whose last boot it has, by number and nonce. All others are kept, judged and passed on.

**Cost.** `trusted.json` and the notes have a list for each store. No release has written the earlier form. A store that is trusted again after over 32 boots keeps both records, of about 2 KB each.
While a store runs on from one of two trusted disks, a new node that meets it before it hears of the other warns again. That was left so: the new node cannot tell whether anybody has warned yet.

**Test.** `TestASecondTrustIsJudgedWhateverItsBoot`.
