# A quota that runs out at Pebble's manifest ends the process (open)

**How it showed.** An independent tester of [the restart at a used-up quota](bug-shortage-ends-the-process.md) started one real node at `8958266` under `strace`, with `-e inject=openat:error=EDQUOT` and a `-P` for each next name of `store/data/MANIFEST-*`.
Both times it exited with "MANIFEST create failed: ... disk quota exceeded". With that error at the file of options it kept starting again, as it should, and with none it ran. Started once more, it still had its key.
No real quota was tried, since the kernel had none for tmpfs. One would have to run out just at the manifest, and not show in `statfs`, as a user's or a group's does not.

**Cause.** Pebble hands a manifest's error to `Fatalf` with `%s`, and `pebbleLogger.Fatalf` keeps only the text. So `recoverFrom` finds no `EDQUOT` in it, and `statfs` shows room.

**Fix.** None has been tried. `Fatalf` could wrap the errors among its arguments. Until then, let a supervisor restart the node.

**Test.** None yet: it was found in the session's last minutes.
