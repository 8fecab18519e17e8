# A replica that was receiving a snapshot was elected, and served nothing

**How it showed.** A node came back, and took over a second to reach a split in its log, so it was sent paced snapshots of the parts. Their leader was then slow for a few seconds. Three ranges of six took no write for over 20 s, with all nodes up.

**Cause.** The split created those replicas after all. They followed the log and could be elected, but a replica applies nothing while a snapshot is on its way, and the sender went on sending.

**Fix.** The sender stops once the receiver has acknowledged the log in its present epoch, or leads. The longest silence is now 31 ms.

**Test.** `TestAReplicaThatAwaitsASnapshotDoesNotSilenceItsRange`, and the script `snapshot_receiver_is_elected`.
