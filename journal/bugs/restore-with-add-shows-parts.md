# A restore with `--add` shows parts of transactions

Status: open.

**Who found it, and how it shows.** An independent test of default settings: during `restore --prefix --add`, an `MGET` saw half of an `MSET` whose keys had both been deleted. Once the command has ended, both are there.

**Cause.** The target serves, and the missing keys commit in batches: up to 512 of one part of the backup, and large collections after all of those.

**What is mended.** [An empty target is closed until the end, and no deleted key comes back.](prefix-restore-shows-parts.md)

**Why it is open.** A backup does not know which keys a transaction wrote, so all must appear at once, and one transaction ends at 16 MiB. Beyond that, clients must be kept from the missing keys.
The fence of an empty target would do, but keeps them from all the others too, for as long as the backup takes to read. `--add` is for a prefix that must go on serving.
A restore whose missing keys fit one transaction could use one. They are read by several nodes, and nothing gathers them yet.

**Test.** `TestARestoreWithAddShowsNoPartOfATransaction` is expected to fail.
