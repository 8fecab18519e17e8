# "Even" allows up to 5% more than one range of bytes

**Open.**

**How it shows.** In `clients-large-values` of an independent check, `status` said even while two nodes were off their share by 1,057,743 and 1,062,910 bytes. The promise allows one range, and the largest held about 1,052,672.

**Cause.** `Planner.Even` takes the largest range from a histogram, and uses the upper bound of its bucket. That this is what the check met is inferred, since its list of ranges was not kept.

**Fix.** Not yet tried. The lower bound would leave some clusters uneven for good. A node whose surplus lies between the two bounds needs the exact size.

**Test.** `TestEvenAllowsNoMoreThanOneRangeOfBytes` is expected to fail.
