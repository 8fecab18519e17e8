# Names, containers and typed input

## The problem
An independent check ran Drover as people do. With one of two name servers silent, `/readyz` failed in 11 to 19% of looks on sound nodes, and a small growth took 29 to 49 s in place of 9: a look-up counted against a
dial's 1.25 s, and a resolver waits 5. A node took 4 GiB in a container of any size. `--memory 1,5GiB` meant 15 GiB, and a byte order mark became part of a split key.

## What was chosen
| Choice | The other way | Why not |
|---|---|---|
| Ask at every dial, and use the last answer if the new one takes over 100 ms | Keep answers for a time | A pod that restarts has a new address, and would stay out of reach for that time. Go's resolver does not tell a record's own lifetime |
| A query outlasts its caller | End it with the dial | With a silent first server no query would ever reach the second |
| "No such name" forgets the addresses | Keep them | The address may by now be another pod's |
| The default memory is 4 GiB, or two thirds of the container if that is less | Always two thirds | Several nodes may share a machine, and each would take that |
| Too large a `--memory` is a warning in `status` | Refuse to start | A node that has run so under 0.2.0 would not return from its upgrade |
| Any comma in a size is refused | Take `1,500` for thousands | It is one and a half to much of the world |
| An empty variable is a value only for `--resp` and `--http` | For every flag | Compose makes an empty variable of each that is not set |
| A variable that ends in a carriage return is refused | Trim it | `DROVER_DIR` would then name another directory, and the node would come up empty |

The limit of CPU is taken from the Go runtime, which has read it. It rounds up, to at least two cores.

## The files for Kubernetes and Compose
| Choice | The other way | Why not |
|---|---|---|
| The token in an `emptyDir` in memory | A `hostPath`, which outlasts the pod | The `restricted` and `baseline` security standards forbid it. The cost is a wait when a pod is replaced while another is down |
| The first three pods' names as the join list | The headless service's one name | While pods are being scheduled it may list only one, and `init` would found a cluster with one copy. Compose does use one name, since `up` returns when all run |
| One service for each node in Compose | `--scale` | Replicas cannot each have a named volume, so `down` would part them from their data |
| No limit of CPU | A limit equal to the request | A throttled process stops for up to 100 ms at a time |

No container could be run here. `tools/deploy` reads both files with their own libraries, and runs what they describe as processes, with a hosts file for the names.
