# The scrub of a tray did not end when its node stopped

**How it showed.** Only with `--layout shelves`. A node that was stopped said that it could not close its files.

**Cause.** Once the store has stopped, the scrub's reader fails every read. The check took each failure for that of one key, and began its scan of the shelf again at the next. So it took a time that grew with the square of the keys.

**Fix.** Between such scans the check asks its caller whether to go on.

**Test.** `TestACheckOfAFileEndsWhenItIsToldTo`.
