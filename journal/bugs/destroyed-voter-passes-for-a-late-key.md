# The simulator called a stated case of a late key a broken promise

**How it showed.** At `23036874`, seed 500000000160 of `TestFiveReplicas` read a key 17 s after its time.

**Cause.** A mistake of the check. The range had three voters. One had been destroyed, and not yet replaced. Then the power failed for 16 s, and the second came back with its wall clock set back.
Only the third could vouch for the outage, and to believe one wall clock would let keys expire early. [The guarantees](../../docs/guarantees.md#how-late-a-key-may-expire) state this case, but the simulator knew it only with a voter that lags. No range had merged.

**How we know.** The same seed with that one clock set right has the same outage, and the same read finds no key.

**Fix.** `cannotVouch` also counts a voter that is down, but only if another's clock is wild, the sound ones are no majority, and every voter that is up has rebooted.
