# Thousands of clients, or a flood of lookups, collapse a cluster

**How it showed.** With 2,000 clients, one pause of a second left three nodes serving next to nothing until 40 s after the load had ended, and 30,000 writes ended as unknown.
900 read-only connections to each node did as much at will, by asking for fresh routes.

**Cause.** Lookups and pings needed no credit, and each lookup took a goroutine, with no bound for the node. The event loop waited for a processor behind all of them.

**Fix.** [Lookups need credit, at most 256 wait on a node, and a client's timeouts grow as its share shrinks](../decisions/many-clients.md). A lookup that the range map can answer takes no goroutine.

**Cost.** The clients of a node that has thousands take up to 2.4 s to notice that it has been paused or cut off.

**Test.** `TestLookupsInProgressAreBoundedForTheWholeNode` and `TestAFloodOfLookupsSilencesNoRange`, and `overload-many-clients` of `tools/check`.
