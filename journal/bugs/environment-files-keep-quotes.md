# Quotes, comments and blanks in an environment file became part of a setting

**How it showed.** By reading. Docker's `--env-file` keeps quotes and blanks, and it and systemd keep a comment at the end of a line. So `DROVER_ZONE=a # rack 1` named a zone of its own, and `DROVER_DIR="/data"` an empty directory.

**Fix.** Such a variable is refused, with what is wrong. To drop the extra text instead would turn a node that has run so to another directory or zone. Whoever means it can give the flag.

**Test.** `TestVariablesAsPeopleSetThem`.
