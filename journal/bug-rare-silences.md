# The simulator has found silences that were never traced

**Open.**

**How it shows.** At `127170b`, 7 of 58,500 new seeds failed. None lost a write or gave a wrong answer. In seed 7119631 a range was silent for over 5 s, since an ignored leader won again after another had made way. Seeds 4103, 4354, 4807 and 4928 failed once slow disks were no excuse, and so did 1354 with a first fix.

**Cause.** Not traced. [Several causes of that kind](bug-slow-voters-elect-nobody.md) have been mended since.

**What was tried.** Those six seeds pass now. That proves little, since every change redraws them, and there are likely more.

**Test.** None. A seed shows it only at its own commit, and no script does.
