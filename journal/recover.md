# Recovering from a lost majority

## The problem
An independent check took two disks from a cluster. 41 of 197 ranges were then unavailable for good, although each had an intact third copy. They could not even be given up, and without the
system range no node could join. In a cluster of one node, a single bad bit did the same to a range, while all but one block of it lay readable in `data.damaged-1`.

## The design
[docs/recovering.md](../docs/recovering.md) says what an operator does, and the comment of package `cluster/recovery` lists the steps. The choices were first tried in a small model on the same Raft library.

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Which ranges are dead? | Those that cannot commit an empty entry | Counting the live voters in a descriptor | The survivor's descriptor may be old, and name a replica that has been removed since |
| What is rebuilt? | Each key, from its best copy | Promoting each range's best replica | The survivors of a range and of a part that split from it overlap |
| Which copy is best? | The highest generation, and then applied index | The log that Raft's vote would prefer | That log may end in an entry that never committed, while another replica has applied an acknowledged write |
| Which entries are replayed? | All, from any survivor's log, following splits | Only those known to have committed, or only the copy's own | The lost leader may have acknowledged them. Skipping a split applies writes that the range refused |
| What runs afterwards? | A new range with one voter | The old one, with its dead voters demoted | Nobody knows which replica IDs and generations the lost stores issued. Nor can an unapplied change in the old log then surprise anyone |
| When is the copy chosen? | After every survivor has stopped the range | From the running replicas | A slow range that is taken for dead then loses nothing |
| Online, or at a restart? | Online | Restarting each survivor, as a salvage does | After two losses most working ranges have no voter to spare, so each restart would stop them |

The rest was decided while building it, by argument. Only the chosen way was built.

**Range maps store no fences.** A rebuilt range starts at generation `recovery << 32`, so its own descriptor proves that every older range which begins within it is gone (`Descriptor.Replaces`).
Nodes and clients apply that rule when they merge routes, in any order. The plan was to hand the fences to every map, but tens of thousands of spans do not fit the member list, and clients have no way to get them.
The rule changes no format, so version 0.1.0 has it, and its clients follow a recovery too.

**The bar and the fences are in `identity.json`.** In a file of their own, losing that file would start the replaced replicas again. A store that loses this one retires.

**The bar lists the survivors,** and not the lost. A store that no survivor has heard of is barred too. If the system range is rebuilt, node IDs jump by 10,000, since the lost planner may have admitted nodes that nobody else saw.
That is the one margin here that is not proved: it fails if the newest surviving member list has missed 10,000 joins.

**The system range keeps its ID,** which everything finds it by. Its replica IDs start at `recovery << 20`, and its term at its generation, so that its leader is believed over the old one.
Its old replicas must make way for the new, so they are the only ones deleted early. All that matters in them is the member list, of which every node has a copy.

**A node without a store cannot rebuild,** and a node that has retired its store cannot get another without the system range. So if such a node has kept files, the system range is recovered alone first, the node joins, and a second recovery
does the rest. If no store is left at all, one such node takes a new ID by itself.

**Keys that cannot be read stay unavailable** until the operator says `--allow-empty`, also when they are only a hole in a damaged copy. Answering "not found" for them unasked would be a wrong answer.

**A recovery finishes an upgrade.** `drover upgrade finish` needs the system range and every node, so a cluster that loses them halfway could otherwise never be recovered. An older binary ignores fences, so going back cannot stay possible.
The bar marks each survivor's directory, as a finish does, and all other stores are barred. So the condition for raising the version holds, and the plan says that it will be raised.

**Times to live** are deadlines on a range's own clock. A stretch comes from one copy and inherits that copy's clock, as replayed. Where the replay meets a split, each part becomes a range of its own, since each has its own clock from there on.
