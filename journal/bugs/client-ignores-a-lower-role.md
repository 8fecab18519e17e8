# A Go client ignored a renewed certificate with a lower role

**How it showed.** An independent tester found it by reading, and a test then showed it. A client made with `WithCerts` went on showing its old certificate, so it kept its old role, and was shut out when that expired.

**Cause.** The rule that keeps a node from taking a client's certificate, copied by mistake, refused any lower role, for clients too.

**Fix.** Only a node's role must stay.

**Cost.** None.

**Test.** `TestAClientTakesARenewalWithALowerRole`.

**Independent test.** A client of a real cluster had a read-write certificate for 6 s, which was renewed as read-only. After the first had expired, it could read and could not write. The test fails with the fix undone.
