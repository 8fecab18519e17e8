# On cores that are shared, writers of large values still hold up a light client

Status: open.

It is what is left of [the starved light client](large-writers-starve-a-light-client.md).

**Who found it.** `overload-large-values` of `tools/check`, whenever other work has shared its cores. [0.3.0 has it too](../measurements/final-check-of-0.3.0.md).

**How it shows.** The probe got no write into one range for 20.3 s. The checker's own sleeps ended up to 0.7 s late, and its 10 s of overload took over 40. A run on quieter cores had 1.3 s.

**What the record shows.** The range was not down: it took at least ten large writes meanwhile, with one gap of 7.8 s. The probe makes one call at a time. Two reads took 5.7 and 6.8 s, a write was refused after 2.4 s for too many outstanding requests, and the next took 5.3 s.
Whether those waited in the nodes, or in the one process that holds all the clients, was not traced.

**What was tried.** Nothing since the four fixes of that entry.

**Test.** `overload-large-values`, where this is an expected failure.
