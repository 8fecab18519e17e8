# The promises of 0.3.0, checked from outside

An independent check, by someone who wrote none of the code, brought [tools/check](../../tools/check/README.md) up to date from the documents and the program alone.
[The list](../../tools/check/promises.md) has 71 promises, of which D48 to D56 are new. [Earlier versions' runs](independent-check-of-promises.md) are recorded apart.

## What changed in the check
| Change | Why | Strength |
|---|---|---|
| A cluster's first nodes all start with one list, before `init` | That is the documented way, and the list matters to `init` and to doubt | The same |
| A power cut takes the token and the boot ID. With root, each node has a boot ID of its own | A reboot does, and nodes of one machine take a shortcut with leases | Stricter |
| Two faults that struck together are healed together | A rebooted node need not be ready while the other is down | The same limits |
| A key may be 0.1% late, in place of 2.1%. Faults add 1 s, in place of 10 s or 2 min. `PTTL` must show the key's age, also after a restore | The documents promise it. Upgrades and recoveries keep their old limits | Stricter |
| A new node's refusal must begin `TRYAGAIN: ` | The colon is promised | Stricter |
| No command may be refused during an upgrade | 0.2.0 has them all | Stricter |
| `recover-in-upgrade` recovers with both releases, and finishes afterwards | `recover` leaves the version alone | Follows the promise |
| `disk-old-unseen` and `disk-old-image` must end with every key served | They only noted the count | Stricter |
| A restore is interrupted by its applied bytes, and clients must be refused | No client can see its first key | Stricter |
| `checks-can-fail` deletes the tokens, and the stranger of `clients-foreign-node` has no list | Otherwise the program prevents the fault | The same |
| Three silences are expected failures, each in one phase and up to 10 or 15 s | They are known issues. Their promises are printed as broken by an open bug | A whole run can pass |

## Trials, while the scenarios were written
These had one or two cores each in place of four, on a machine with a load of 40 to 310, at `832ae768` to `b7a496e5`. Of 32 that ended, 6 failed. None had a wrong answer.

| Failed | What happened | Whose fault |
|---|---|---|
| `reboot-one-down`, first | The node could not open its disk, which another node's mount namespace had kept shut down | The check's. Mended |
| `reboot-one-down`, second | `/readyz` passed on a node that was in doubt, and voted in none of its ranges | The program's, or its documents' |
| `expiry` | A gap of 5.2 s after all five nodes restarted, on one core | Not traced |
| `backup` | The paused node died of a SIGHUP, as the shell that had started the check ended | Probably the shell's. Later runs have a session of their own |
| `recover-old-copy` | The check waited for one survivor to be ready before it started the others | The check's. Mended |
| `grow-figures` | `requests_moved` was 0.0000002 | The check's, which demanded exactly 0. It allows what is shown as 0% |
