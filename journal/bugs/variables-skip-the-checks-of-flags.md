# With a flag in the environment, `restore --check` wrote keys

**Who found it.** An independent test of the operator's tools.

**How it showed.** `DROVER_PREFIX=stock/ drover restore --check` brought 100 deleted keys back. `DROVER_WRITE=shop/ drover grant shop --none` kept the grant. Both exited with 0. On the command line each pair is refused.
By reading, `DROVER_DISMISS` replaced a restore, a copy from Redis ignored `DROVER_PREFIX`, and `DROVER_RANGE=true drover del K` panicked.

**Cause.** A variable set its flag's value, but did not mark it as given, and did so after the arguments had been checked.

**Fix.** It does both. One that only restates the default, such as `DROVER_INSECURE=false`, does not count as given.
To let the command line overrule the variable was weighed, but `DROVER_CHECK=true` beside `--prefix` would then write.

**Cost.** A pair that used to pass is refused, such as `DROVER_INSECURE=true` with `--certs`.

**Test.** `TestAVariableIsCheckedAsItsFlagIs`.
