# A Go client with a round trip of 700 ms never found a route

**How it showed.** With round trips of 700 to 950 ms, `Connect` succeeded, and every call failed after 4 s with "no node has said where the key is".

**Cause.** A lookup ended when its connection counted as silent, after 300 ms, and its answer was then dropped. Ordinary calls do take late answers.

**Fix.** A late answer goes into the table of routes too.

**Test.** `TestAClientThatIsFarAwayFindsARoute`.
