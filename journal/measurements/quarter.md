# The main job on 20 cloud VMs of 4 cores

## The question
Release 0.2.0 tipped over in this run: 192,157 requests failed, and write p99 during the moves was 204 ms, 8.9 times the floor's. One machine of 32 cores never showed that. Its cores are fast, its round trips take
microseconds, and no host or tunnel takes a node's time.

**With one sync, the steady path, several loops, the ledger and weights, does a node of 4 shared cores hold the reference load through a growth? If not, where do its slow writes wait?**
The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores.
