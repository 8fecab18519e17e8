# A rollout on Kubernetes does not wait for a pod that is down

**Found by** a study of 0.4.0, which read the controller's code and played it with processes.

**How it showed.** With drover-0 down, drover-2 was replaced. It returned without its token, so it waited for drover-0. 30 s later 40 of 40 ranges were down, and drover-2 passed `/readyz`, so the rollout would have gone on.

**Cause.** Under `podManagementPolicy: Parallel` the controller replaces pods from the highest number down, and waits only for those above the next one. It deletes them directly, so the disruption budget has no say.

**Options.**
- `OrderedReady`: no first pod gets ready alone.
- The feature `MaxUnavailableStatefulSet` counts all pods, but is on by default only from 1.37.
- A hook before the stop can delay a deletion, but not refuse it.
- **`updateStrategy: OnDelete`,** and a loop in the manual that runs `drover wait` before it deletes each pod. Chosen. `minReadySeconds` went, since only a rollout read it.

**Test.** `TestTheObjectsOfKubernetesFitTogether` failed before. The steps of the loop were played with processes. Neither `kubectl` nor a real controller was run.
