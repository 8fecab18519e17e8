# Another node's start deleted the token that proved a lone node's disk old

**How it showed.** `TestAClusterOfOneServesAfterAReboot` failed once, on a machine whose syncs took up to a second. It lays an old copy over the directory of a cluster's only node, which then served it, and said nothing of doubt. Twenty more runs passed.

**Cause.** That node is excused from doubt, so only its token tells of contents that are put back in place. Every node that starts sweeps the machine's tokens, and deleted each whose store was not running and whose `identity.json` was missing, damaged or another's.
`cp` empties that file before it writes it. So does any restore hide it for a while: a disk is unmounted, or two containers share the tokens and both call their directory `/data`.
The sweep's comment said that a mistake costs a doubt, and no more. That is true of every node but the one that is excused.

The failed run's files are gone. This is the only way to that symptom that reading found, the jobs of `.ci/run` do share `/dev/shm`, and a sweep at that moment gives the symptom every time.

**A wrong guess.** An earlier failure of this test, one in 39, was [put down to a newer segment](../measurements/end-to-end-tests-by-chance.md) beside the old log. It may have been this.

| Option | Verdict |
|---|---|
| Spare a token whose identity is only damaged | Mends the test, and not an unmounted disk |
| Delete only tokens that have been orphans for long | A restore has no bound, and a mapped page has no reliable time |
| Never sweep | The simplest. But each store that ever ran would keep a page until a reboot, and each start lists them all. Tests and benchmarks start thousands |
| **Sweep only a token that says it is dispensable** | Chosen |

**Fix.** A boot marks its token so if `--join` has several addresses and the node is not alone. Without the token such a node is in doubt. The disk alone would not do, since it may be put back to before the cluster grew.
A token of 0.4.0 has no mark, and stays.

**Cost.** A cluster of one node that is thrown away leaves 4 KiB in memory until the machine reboots. A node of 0.4.0 that starts on the same machine still sweeps as before.

**Tests.** `TestAClusterOfOneKeepsItsTokenWhileItIsPutBack`, which failed before the fix, and `TestATokenThatIsNeededOutlastsTheRestoreOfItsDisk`.
