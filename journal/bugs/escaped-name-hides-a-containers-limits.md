# A container's limits were missed if its group's name had an escape

**Who found it.** An independent review.

**How it showed.** With the mount root `/machine-db\134x2d1.scope`, a node found no limit of CPU or memory. It takes a container without a cgroup namespace.

**Cause.** The kernel writes blanks and backslashes in `mountinfo` as octal escapes, and procfs 0.22 leaves them in. The library that 0.4.0 used undid them.

**Fix.** We undo the four that the kernel makes.

**Test.** The case "escaped names" of `TestTheLeastLimitOfAnyLevelCounts`.
