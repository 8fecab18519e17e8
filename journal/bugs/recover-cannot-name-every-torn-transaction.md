# A recovery had no note for nearly all of the transactions that it tore

**How it showed.** An independent test of the operator's tools sent `MSET a/N z/N` while one node of `a/` was down, and then lost the other two. Afterwards 6,748 acknowledged commands had `z/N` and lacked `a/N`. The span of `a/` was listed, but none had a note, although the manual promised one for each.

**Cause.** The notes come from intents and commit records, which are dropped within moments of a commit.

**Nothing that survives can show them.** Take a home A, whose survivor is down, and a working range Z. In one history a client commits `a/1` and `z/1` together. In another it commits `a/2` and `z/1`, and in a third it only tests `a/1` and writes `z/1`. A Prepare carries only its own range's keys. So Z applies the same Prepare and the same Resolve in all three, and only A's log and data differ, which are lost. The survivors then hold the same bytes, but the torn keys differ, and in the third history there are none.

A Prepare could carry all of its transaction's keys. But A's survivor may have been down for any time, so every range would have to keep them for as long as any replica of another lags, without a bound.

**What can be known** is every key that may lack a write: those of the listed spans, and the keys of intents elsewhere whose home is dead. `recover` names all of those.

**Fix.** Each report that has rebuilt a span, or emptied one beside a working range, has a note that any transaction with a key in the listed spans may be torn. So a short list of notes no longer reads as if nothing were torn. The manual says the same.

**Test.** The script `recovery_keeps_its_notes`.

**Why the named writes are dropped, and not kept.** Z holds an intent, and A's survivor has no Decide. In one history A's lost majority committed it. In another, A's own condition failed, and the client was told that nothing had applied. Z and the survivor are the same in both. To commit would apply a write that was refused, and to keep the lock would leave a working range's key down for ever. So the recovery aborts, and names the key.
A third range's log may show that its own intent of the same attempt was committed. That still does not settle Z's, which may come from a duplicate Prepare, and would then apply twice.

**Random disasters now check it.** They had no transactions, so only scripts could catch these faults. `TestDisastersAmidTransactions` requires that each confirmed write be kept, listed or named, and kept if its ranges lost nothing.
With transactions merely added to the storm, 100 seeds tore one write in a working range. So these runs have more splits, let the planner spread the ranges, and end the storm first. Then they hold up resolutions, and destroy the majority of a home. 100 seeds tore 96.

| Bug put back | Seeds that caught it |
|---|---|
| `recovery-forgets-its-notes` | 4 of 100 |
| `recovery-names-no-torn-write` | 2 of the first 4 |
| `replay-forgets-its-position` | 3 of the first 4 |
