# Credentials that were edited by hand were misread

**Found by** an independent test of the operator's tools.

**How it showed.** `#shop ROLE DIGEST` in `passwords` stayed valid for a bare `AUTH`, as in 0.3.0. A byte-order mark broke the first user of that file, gave "unknown authority" in `ca.crt`, and silently dropped the first of two lists in `ca.crl`.

**Cause.** `parseAccounts` took any word for a name, and a bare password matches every name. A PEM block counts only at the start of a line.

**Fix.** A name must be one that `drover certs` would accept, which also covers `;` and `//`. Every file is read through `readFile`, which drops the marks.

**Cost.** A hand-written account with other characters in its name is refused, and logged. A commented line is an error for `drover certs`, as other comments are.

**A regression, fixed in 0.5.0.** To spare a binary `ca.crl`, a file that was not valid UTF-8 kept its marks. With the new check of names, one byte of Latin-1 in a marked `passwords` then locked out its first account.
Now only that list is tried as binary, before its marks are dropped. `TestAMarkIsIgnoredInAFileThatIsNotAllUTF8` failed before.

**Tests.** `TestAPasswordThatIsCommentedOutIsRefused` and `TestByteOrderMarksAreIgnored`.
