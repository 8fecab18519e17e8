# The command could neither take nor check a backup with nodes of 0.2.0

**How it showed.** An independent test of upgrades took the backup that is advised before a stopped upgrade. On a healthy cluster of 0.2.0, `backup` wrote its parts, waited a minute, and failed with
`too few nodes tell their date`, 4 times of 4. So did `restore --check`. No release had this.

**Cause.** An earlier fix has `readCalendar` insist on more clocks than the command's own. 0.2.0 lacks the call for a node's date, and `askDates` took that refusal for a node that is down.

**Fix.** A node that lacks the call has answered, with no reading. Asking again cannot help.

**Cost.** With such nodes a backup is dated by the command's clock alone.

**Test.** `TestNodesThatLackTheCallForTheirDateAreNotWaitedFor`.
