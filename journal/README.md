# The journal

Why Drover is built as it is. Each entry gives a problem, what was tried, the figures, and what failed. Entries describe the
commit that they name, and are not kept up to date: for how things stand, read [docs/](../docs/architecture.md).
Many use names that have since changed: see [Old words](#old-words).

## Start here
1. [main-job](main-job.md): what Drover is for, and how that is measured.
2. [liveness](liveness.md): how 70,000 Raft groups do without heartbeats, and what a lease rests on.
3. [exactly-once](exactly-once.md): why a client may retry freely. [sessions-and-splits](sessions-and-splits.md) supersedes its
   sessions that follow a split, and its way of forgetting safely. [stamps](stamps.md) takes the clocks out of that.
4. [pacing](pacing.md): how moves keep out of the way of traffic.
5. [simulator](simulator.md), and then [bugs](bugs.md): how it is tested, and what that found.
6. [full-size](full-size.md): what happened on real machines.

## By subject
| Subject | Entries |
|---|---|
| Consensus | [raft-library](raft-library.md), [reads](reads.md), [conditional-writes](conditional-writes.md), [expiry](expiry.md), [health](health.md), [slow-nodes](slow-nodes.md), [lapses](lapses.md), [shunning-on-suspicion](shunning-on-suspicion.md), [restarts](restarts.md), [upgrades](upgrades.md), [old-disks](old-disks.md), [waiting-replicas](waiting-replicas.md), [recover](recover.md) |
| The disk | [raft-log](raft-log.md), [log-sync](log-sync.md), [damage](damage.md), [log-damage](log-damage.md), [spaces](spaces.md), [values](values.md), [records](records.md), [disk-use](disk-use.md), [full-disk](full-disk.md), [failed-io](failed-io.md), [deep](deep.md), [backup](backup.md) |
| Moves | [planner](planner.md), [even-requests](even-requests.md), [relief-first](relief-first.md), [load-splits](load-splits.md), [placement](placement.md), [control-plane](control-plane.md), [relays](relays.md), [incidents](incidents.md), [moving-data](moving-data.md), [learned-pace](learned-pace.md), [snapshot-senders](snapshot-senders.md), [cost-of-moves](cost-of-moves.md), [dead-streams](dead-streams.md), [repair](repair.md) |
| Clients and the network | [client](client.md), [sending](sending.md), [many-connections](many-connections.md), [paused-links](paused-links.md), [redis-door](redis-door.md), [redis-clients](redis-clients.md), [pipelining](pipelining.md), [metronome](metronome.md), [client-sending](client-sending.md), [overload](overload.md), [admission](admission.md), [many-clients](many-clients.md), [security](security.md), [node-bounds](node-bounds.md) |
| The hunt for the tail, in order | [baseline](baseline.md), [cpu](cpu.md), [disk-tail](disk-tail.md), [wake-ups](wake-ups.md), [cores](cores.md), [rounds](rounds.md), [after-rounds](after-rounds.md), [thin-path](thin-path.md), [read-and-apply-cost](read-and-apply-cost.md), [group-commit](group-commit.md), [cpu-budget](cpu-budget.md), [tail-trials](tail-trials.md), [redis-and-idle](redis-and-idle.md); also [heap](heap.md), [first-touches](first-touches.md), [huge-pages](huge-pages.md) |
| Runs | [measuring](measuring.md), [cost-of-the-fixes](cost-of-the-fixes.md), [flood](flood.md), [rehearsal](rehearsal.md), [real-machines](real-machines.md), [etcd](etcd.md); [beyond](beyond.md), on 18 TB and 1,000 nodes |
| Testing | [chaos](chaos.md), [simulating-the-control-plane](simulating-the-control-plane.md), [long-histories](long-histories.md), [independent-check](independent-check.md), [independent-check-of-promises](independent-check-of-promises.md), [test-changes](test-changes.md), [flaky-tests](flaky-tests.md) |

## Bugs
Each file says how one bug showed, what caused it, how it was fixed and which test shows it. [bugs](bugs.md) has the earlier ones.

### Open
- [A flood on many connections holds up another client's new sessions](bug-flood-takes-the-turns.md)
- [A flood of new sessions at a node of 0.1.0 takes a small follower past its memory](bug-old-node-paces-no-sessions.md)
- [Writers of large values starved a client with small ones](bug-large-writers-starve-a-light-client.md)
- [`DBSIZE` counts expired keys until their range is swept (open)](bug-dbsize-counts-expired-keys.md)
- [`DBSIZE` is refused if under 10,000 keys hold too much to read](bug-dbsize-refuses-a-slow-count.md)
- [An overload that overflows the queues between nodes deposes leaders](bug-full-queues-depose-leaders.md)
- [A repeated `init` can found a second cluster](bug-init-founds-a-second-cluster.md)
- [A small node that is short of CPU can pass its limit on memory](bug-starved-small-node-passes-its-memory.md)
- [A bad block still costs its neighbour in an old table, or at a long bound](bug-bad-block-without-bounds.md)
- [A certificate cannot be revoked](bug-certificates-cannot-be-revoked.md)
- [A half-copied `ca.crt` closed a node's links](bug-half-copied-authorities-close-links.md)
- [A hostile client can close the connections of one with its credential, and slow all others](bug-clients-are-not-kept-apart.md)
- [A copied directory waits for the operator if another voter's last entry has rotted](bug-copy-waits-for-a-rotten-entry.md)
- [A copied directory can wait for a voter that runs 0.1.0](bug-copy-waits-for-an-old-voter.md)
- [A disk restored from a copy of its blocks votes, if no witness can be reached](bug-copy-of-blocks-votes.md)
- [Damage that a read meets restarts the whole node](bug-damage-restarts-nodes-together.md)
- [A large flood fails new clients on its own host, or if it overflows the kernel's queue](bug-flood-from-a-shared-host.md)
- [A range is down if its leader and a replaced replica are lost just as a move commits](bug-followers-miss-the-end-of-a-move.md)
- [A fork goes unnoticed if what would show it is gone](bug-fork-beyond-comparison.md)
- [A node that is full while the others are not can stay full](bug-full-follower-stays-full.md)
- [`GETSET` can be refused because sessions take too much memory (open)](bug-full-sessions-refuse-getset.md)
- [A growth on nodes that are short of CPU refuses a range's writes for up to 10 s](bug-growth-refuses-a-range.md)
- [A full disk gets no room from its log until a recovery has ended](bug-history-keeps-a-full-disks-log.md)
- [A `GETDEL` that ends as `UNKNOWN` may have removed a value that nobody got](bug-getdel-in-doubt-loses-its-value.md)
- [A key does not age while its range's nodes are down](bug-keys-do-not-age-while-down.md)
- [A Redis command that is long on its way passes a failed write of its key (open)](bug-late-command-passes-a-refusal.md)
- [After a second, a Redis write passes a later refusal of its key whose reply has not left (open)](bug-write-passes-a-later-refusal.md)
- [A Redis write passes a refusal that its node is held up in sending (open)](bug-write-passes-a-held-up-refusal.md)
- [After a refused `TxPipeline`, older go-redis returns the values of other keys (open)](bug-old-go-redis-shifts-replies.md)
- [go-redis with `FullDuplex` sends a refused command again behind later ones of its key](bug-go-redis-reorders-a-stream.md)
- [A Redis library's own resend can apply a write twice](bug-library-resends-a-write.md)
- [An old client's first write in doubt waits at a follower that has restarted](bug-retry-waits-at-a-restarted-follower.md)
- [An election that needs a very late voter takes over 5 s](bug-late-voter-needs-over-five-seconds.md)
- [A node that restarts on a needed link that loses large packets can silence its ranges for over 5 s, if it has much to catch up on (open)](bug-restart-forgets-a-jammed-link.md)
- [Two stores that were named as lost go on serving](bug-lost-stores-go-on-serving.md)
- [A range whose majority needs a snapshot is down for the whole copy](bug-majority-waits-for-a-snapshot.md)
- [A move never ends if its target is slower than the range's writes](bug-move-never-catches-up.md)
- [Once, a restarted node's reports never reached a planner again](bug-node-never-heard-again.md)
- [A split that 0.1.0 leads forgets what was written to an empty range](bug-old-leaders-split-forgets-size.md)
- [An overload can end a few Redis writes as `UNKNOWN`](bug-overload-ends-redis-writes-unknown.md)
- [The simulator has found silences that were never traced](bug-rare-silences.md)
- [`recover` cannot find a survivor of which nobody tells it, and brings back old data](bug-recover-cannot-find-an-unknown-survivor.md)
- [A write that could not apply can end as unknown, and not as refused](bug-refused-write-ends-unknown.md)
- [A damaged node without room for its salvage does not start](bug-salvage-waits-for-room.md)
- [A very busy range that falls silent holds up its neighbours for a second (open)](bug-silent-range-takes-the-credit.md)
- [A cluster of busy, small machines does not stay even](bug-slow-machines-never-stay-even.md)
- [A sound store can be set aside behind a leader that runs 0.1.0](bug-sound-store-behind-an-old-leader.md)
- [A slow node keeps its leaders while its peers are busy](bug-slow-node-among-busy-ones.md)
- [`split` can stay with a node that is cut off, and fail after a minute (open)](bug-split-stays-with-a-cut-off-node.md)
- [A starved node refuses some of a bulk load (open)](bug-starved-node-refuses-a-bulk-load.md)
- [Nodes that are starved of CPU fail requests, although every range has a majority](bug-starved-nodes-fail-requests.md)
- [A leader whose clock stands still gives stale reads](bug-stopped-clock-breaks-a-lease.md)
- [Two histories failed the check of linearizability, and were lost](bug-two-histories-were-not-cleared.md)
- [Four stalls and refusals were seen, and never explained](bug-unexplained-stalls.md)

### Fixed
- [Reads that had been given up held up others for minutes](bug-given-up-reads-hold-up-others.md)
- [A node that stops gave go-redis refusals that it does not retry](bug-stop-is-taken-for-a-stream.md)
- [With two stalled disks, writes ended as unknown long after the majority was lost](bug-stalled-majority-holds-a-write.md)
- [Just after a recovery, a drain called the node empty on which it had rebuilt a range](bug-drain-ends-just-after-a-recovery.md)
- [`verify` said that all replicas agree, without having read the last keys](bug-verify-misses-keys-that-split-off.md)
- [A copied directory gave a range the ID of another, whose keys were then gone](bug-copy-reuses-range-ids.md)
- [SIGTERM dropped the replies to commands that it had applied](bug-stop-drops-replies.md)
- [A new planner called the cluster healthy while a voter waited for a snapshot](bug-new-planner-vouches-for-a-voter.md)
- [A leader that could not apply its entries gave out a stamp that was too old, and a write ended as unknown](bug-leader-that-cannot-apply-tells-an-old-clock.md)
- [After an interrupted `recover --allow-empty`, the record said that nothing became empty](bug-record-hides-an-emptied-span.md)
- [The plan of `recover` did not warn of a replica that an earlier recovery had set aside](bug-plan-hides-the-age-of-a-fenced-copy.md)
- [`recover` passed over a silent address of a removed node, and brought back old data](bug-recover-passes-over-a-removed-address.md)
- [A drain called a machine empty whose dead successor kept the only spare copy](bug-drain-passes-over-a-dead-successor.md)
- [A drain called a node empty that kept the only spare copy of a rebuilt range](bug-drain-ends-before-rebuilt-ranges-heal.md)
- [An idle range could keep a session for a whole retention after it was due](bug-idle-range-keeps-a-session-twice-over.md)
- [A range without a leader waited 2 s more for a snapshot that had given way to its part's](bug-put-off-snapshot-waits-to-be-asked.md)
- [A move's target took the term from a voter whose election was slow, and was faulty too](bug-moves-target-takes-a-voters-term.md)
- [A write in doubt ended as unknown because its stamp was far ahead](bug-far-stamp-ends-a-write-unknown.md)
- [A flood of new sessions took a small node past its memory](bug-new-sessions-pass-the-memory.md)
- [A link outlived its certificate, and any connection its authority](bug-link-outlives-its-certificate.md)
- [Asked through a node that is cut off, `drover ranges` listed ranges that serve as unavailable](bug-cut-off-node-lists-sound-ranges.md)
- [During an upgrade, only a replica's first offer of a snapshot waited for a comparison](bug-second-snapshot-does-not-wait.md)
- [Leaders that change very often make a sound voter missing](bug-short-leaders-blame-a-voter.md)
- [Leaders that keep changing hide a voter that does not keep up](bug-short-leaders-hide-a-voter.md)
- [An absurd age is read as a stamp](bug-absurd-age-is-read-as-a-stamp.md)
- [A new planner ended a damaged node's drain before it had heard of the damage](bug-drain-is-judged-before-vitals.md)
- [A drain called a node empty that kept the last copy from before a recovery](bug-drain-ignores-a-fenced-copy.md)
- [A full leader that heard too little kept its range, and refused every write](bug-deaf-full-leader-keeps-its-range.md)
- [A client on a slow link threw away the answer to its question for the clock](bug-late-clock-reading-is-dropped.md)
- [A Redis write behind a read of its key was refused for a stamp that was too high](bug-write-behind-a-read-keeps-an-old-guess.md)
- [Voters whose votes were slow took each other's terms for ever](bug-voters-outwait-each-other.md)
- [The scrub's renewal of old tables went past the disk's margin](bug-renewal-passes-the-margin.md)
- [Voters waited for a candidate that did not hear their votes](bug-voters-wait-for-a-deaf-candidate.md)
- [`GETSET`s of one byte got past the limit on sessions' memory](bug-one-byte-opens-a-session.md)
- [`DBSIZE` of a small database was only an estimate if it was slow to count](bug-dbsize-estimates-a-slow-count.md)
- [A store that was set aside did not count as damage, if its identity could not be read](bug-unidentified-store-is-no-damage.md)
- [`status` hid the warning of lost writes, if its node had been drained](bug-drained-witness-is-not-heard.md)
- [During an upgrade a snapshot took a forked log, although a member could prove the fork](bug-snapshot-asks-only-its-sender.md)
- [A removed witness took an answer that showed nothing, and deleted its forked log](bug-removal-takes-an-empty-answer.md)
- [A drain called a node empty whose damaged files held the last copy of a range](bug-damaged-node-is-called-empty.md)
- [After a `scan` in another database, phpredis returned the values of other keys](bug-phpredis-shifts-after-select.md)
- [After a `scan` in another database, phpredis took a `PONG` for a value or an `OK`](bug-phpredis-takes-a-pong-for-a-value.md)
- [A web page could write through the plain Redis port, with a TLS hello](bug-browser-writes-by-a-tls-hello.md)
- [A needed link that begins to lose large packets both ways silenced its ranges for 5 to 6 s](bug-jammed-link-times-out-twice.md)
- [`recover` could never finish if the dead ranges had many long bounds](bug-recovery-job-is-too-large.md)
- [A node deleted the last good copy of a range, on an old view of its voters](bug-kept-files-go-on-an-old-view.md)
- [A node that held a needed voter was called removed, and forgotten](bug-needed-node-is-forgotten.md)
- [The plan of `recover` did not warn that kept files may be old](bug-plan-hides-the-age-of-kept-files.md)
- [During an upgrade, a failover made the event loop read from every log at once](bug-failover-reads-every-log-at-once.md)
- [After crashes of nodes, an idle Go client could miss the replacement of all nodes](bug-idle-client-misses-new-nodes.md)
- [A slow backup took far over a minute to give up on a range that was down](bug-slow-backup-is-slow-to-give-up.md)
- [Of two `restore --dismiss` at once, one blamed another restore](bug-two-dismissals-blame-a-restore.md)
- [Without a suspect, a snapshot or a removal took a forked log unseen](bug-fork-is-replaced-unseen.md)
- [A client that used each session once could take a node past its memory](bug-abandoned-sessions-exhaust-memory.md)
- [A slow leader made way each second, just before it would have turned to its full follower](bug-accused-leader-spares-a-needed-follower.md)
- [A backup does not give up on storage that hangs](bug-backup-waits-for-hung-storage.md)
- [One bad block of records costs every replica that has records in it](bug-bad-block-of-records.md)
- [A sound cluster warned of an unfinished restore for ever](bug-doubt-about-a-restore-never-ends.md)
- [`drain ADDRESS --wait` said "can be switched off" of a machine that held replicas](bug-drain-picks-a-removed-store.md)
- [A full leader waited for ever for a successor that was gone](bug-full-leader-awaits-a-lost-successor.md)
- [Idle Go clients beyond the nodes' limits evicted other connections without end](bug-idle-clients-evict-each-other.md)
- [One missing, empty file made a node exit at every start](bug-lost-format-marker-stops-a-node.md)
- [One missing, empty file cost a node all of its data](bug-lost-manifest-marker-costs-all-data.md)
- [`drover move` said "Moved" for another command's move](bug-move-takes-another-for-its-own.md)
- [A sound replica is given up with its neighbour's bad block](bug-neighbours-block-costs-a-replica.md)
- [A bad sector among the records of the Raft log costs the store at a start](bug-bad-log-record-costs-the-store.md)
- [With one node down, a brief stall of a follower's disk deposed every leader](bug-brief-stall-deposes-a-needed-leader.md)
- [A node whose certificate had expired was ready](bug-expired-node-is-ready.md)
- [A command waits for as long as a node is paused](bug-command-waits-for-a-paused-node.md)
- [A node that loses large packets is elected while another is down, and its ranges stay down](bug-mute-node-keeps-the-longer-log.md)
- [A heartbeat of an earlier boot made writes seem old](bug-old-heartbeat-ages-writes.md)
- [The log's parity drops writes that version 0.1.0 has confirmed](bug-parity-drops-writes-of-the-first-version.md)
- [After an error of `SCAN`, phpredis returned the values of other keys](bug-phpredis-scan-shifts-replies.md)
- [A quota that ran out at Pebble's manifest ended the process](bug-quota-at-a-manifest-ends-the-process.md)
- [A lack of descriptors or a quota still ended the process, at the files beside a manifest](bug-shortage-beside-a-manifest-ends-the-process.md)
- [`drover recover` waited for ever on a full disk](bug-recover-hangs-on-a-full-disk.md)
- [The number of an interrupted recovery is used again, and its keys then stay unavailable](bug-recovery-number-is-used-again.md)
- [A recovery brought back a restore that had ended, which then overwrote clients' writes](bug-recovery-revives-a-restore.md)
- [A recovery from a copy that had moved away passed for lost writes](bug-recovery-from-an-old-copy-passes-for-a-loss.md)
- [A burst of `GETDEL`s of long values ended as `UNKNOWN` with no fault](bug-getdels-take-no-credit-for-their-values.md)
- [Large writes outran a follower, and small ones ended as `UNKNOWN` behind them](bug-large-writes-outrun-a-follower.md)
- [The simulator took a late answer for a late write](bug-late-answer-passes-for-a-late-write.md)
- [A Redis write behind a doubt could take 5 s](bug-write-behind-a-doubt-gets-more-time.md)
- [A Redis write behind an unknown one ended as unknown too, long after the majority was lost](bug-write-behind-a-doubt-is-unknown.md)
- [A range whose leader had a full disk was called healthy](bug-full-leader-is-called-healthy.md)
- [One link lost its large packets, and the ranges that needed it stayed down](bug-one-link-loses-large-packets.md)
- [Rot between the log's frames is never found, and spoils the rebuilding of a page](bug-rot-between-frames-spoils-the-parity.md)
- [A lack of file descriptors or inodes ended the process](bug-shortage-ends-the-process.md)
- [A shortage ended the process while it opened its directory](bug-shortage-at-the-directory-ends-the-process.md)
- [One failed read at a start ended the warning of lost writes](bug-unread-fork-is-forgotten.md)
- [A node exited once its quota of inodes was used up](bug-inode-quota-ends-the-process.md)
- [A slow backup gave up although no range was down](bug-slow-backup-gives-up.md)
- [One dead node ended a slow restore](bug-dead-node-ends-a-slow-restore.md)
- [One dead node still ended a slow restore, once the others had restarted](bug-dead-node-ends-a-restore-after-restarts.md)
- [A split forgot what had been written to an empty range](bug-split-forgets-size.md)
- [A power cut could leave padding that the scrub took for rot](bug-torn-padding-passes-for-rot.md)
- [The scrub took padding for rot that 0.1.0 had left torn](bug-first-version-leaves-torn-padding.md)
- [A power cut tears the log's parity, and a bad page then costs the store](bug-torn-parity-mends-nothing.md)
- [A bad sector in one payload costs the store if it cannot be written again](bug-unwritable-payload-costs-the-store.md)
- [Bad sectors in the Raft log keep a node restarting for ever](bug-bad-log-sector-restarts-for-ever.md)
- [One bad sector in a small file makes a node exit at every start](bug-bad-sector-in-a-small-file.md)
- [A node whose port was blocked passed `/readyz`](bug-blocked-port-is-ready.md)
- [A node passed `/readyz` behind a firewall that spares open connections](bug-firewalled-port-is-ready.md)
- [Brief stalls restarted a voter's snapshot again and again](bug-brief-stalls-restart-a-snapshot.md)
- [One broken link to the planner had a sound node declared dead](bug-broken-link-kills-a-sound-node.md)
- [A busy Redis client starved the others](bug-busy-pipelines-starve-others.md)
- [One busy range made thousands of quiet ones need snapshots](bug-busy-range-costs-quiet-ones-their-log.md)
- [A leader was deposed again and again while the voter that it needed caught up](bug-catching-up-deposes-the-leader.md)
- [The Go client kept a connection that was acknowledged but never answered](bug-client-keeps-a-stuck-connection.md)
- [A client's connection outlived its certificate](bug-connection-outlives-its-certificate.md)
- [A restored or cloned directory helps to elect a leader that lacks a write](bug-copied-directory-votes.md)
- [A part that was born from a restored leftover helped to elect a leader that lacked a write](bug-copied-leftover-votes.md)
- [A crash can still cost both copies of the manifest, or have a missing copy taken for damage](bug-copies-and-crashes.md)
- [Copied directories can wait for the operator during an upgrade](bug-copies-wait-during-an-upgrade.md)
- [Copied directories wait for a rotten entry of which there is a sound copy](bug-copies-wait-for-an-entry-that-they-have.md)
- [A sound copy waits for ever for a voter that has been removed](bug-copy-asks-only-voters-that-are-gone.md)
- [A copy from when a node was alone serves old values](bug-copy-of-a-lone-node-serves.md)
- [A copy of a directory that 0.1.0 last ran votes](bug-copy-from-the-first-version-votes.md)
- [A copy that 0.1.0 left votes if it is written over the directory](bug-copy-over-an-unsealed-directory-votes.md)
- [A copied directory votes with a replica that it gained after the copy](bug-copy-votes-with-a-later-replica.md)
- [`KEYS` with a costly pattern keeps other clients out](bug-costly-patterns.md)
- [Two nodes that dialed each other at once could stay apart for good](bug-crossed-dials-never-connect.md)
- [`DBSIZE` guesses while a range has no leader](bug-dbsize-guesses.md)
- [`DBSIZE` stays too high after deletions](bug-dbsize-ignores-deletions.md)
- [`DBSIZE` said 25,180 for 180 keys](bug-dbsize-overestimates.md)
- [A dead node came back while its peers still could not reach it](bug-dead-node-revives-unwell.md)
- [A dead node that came back stayed dead while other nodes were down](bug-dead-node-waits-for-the-down.md)
- [News of a dead range deleted its last copy during a recovery](bug-dead-range-vouches-for-a-leftover.md)
- [A leader that was heard, but could not hear, kept its range silent](bug-deaf-leader-holds-its-followers.md)
- [Deleting small values from a full disk wedges it for good](bug-deletes-wedge-a-full-disk.md)
- [A drain of several nodes put two voters of a range in one zone](bug-drain-crowds-zones.md)
- [A drain that leaves two nodes is accepted, and never ends](bug-drain-leaves-two-nodes.md)
- [`drain --wait` never ends if a later store at that address is dead](bug-drain-waits-for-a-dead-successor.md)
- [`drain --wait` says "can be switched off" of a machine that fills up again](bug-drained-machine-fills-again.md)
- [A node that got no heartbeats was called live again once it held nothing](bug-empty-node-has-no-witnesses.md)
- [A node that was down and held nothing stayed suspect while planners kept changing](bug-empty-node-stays-suspect.md)
- ["Even" allowed up to 5% more than one range of bytes](bug-even-allows-more-than-one-range.md)
- [`wait --even` returned just before a dead node came back empty](bug-even-before-a-dead-node-returns.md)
- [Pipelines of `EXPIRE` on long values left a range unwritable for half a minute](bug-expire-backlog.md)
- [A leader that was moving away handed its range to the same failed successor again and again](bug-failed-successor-is-chosen-again.md)
- [A disk that fails most reads holds up the node's loop](bug-failing-reads-stop-the-loop.md)
- [A Go client with a round trip of 700 ms never found a route](bug-far-client-finds-no-route.md)
- [A follower never supported a leader that had just restarted](bug-follower-never-supports-a-restarted-leader.md)
- [A client with a password keeps all slots for handshakes](bug-forged-retry-keeps-the-handshake-slots.md)
- [Two floods took a small node past its memory](bug-floods-take-uncounted-memory.md)
- [A range forgets all its old sessions in one step](bug-forgetting-sessions-stops-the-loop.md)
- [A witness can follow the other side of a fork](bug-fork-goes-unnoticed.md)
- [A cluster whose history has forked is called healthy](bug-fork-is-called-healthy.md)
- [A fork went unnoticed if the boots that show it were told, or saved, too late](bug-boots-are-told-too-late.md)
- [With TLS, two nodes that had each started thousands of times could not connect](bug-long-history-is-refused-with-tls.md)
- [A node that had started a hundred times, and lost its large packets, could not reach a restarted peer](bug-long-history-needs-large-packets.md)
- [A fork went unnoticed once its entries, or its boots, were too old](bug-fork-outlasts-its-evidence.md)
- [The only log with the lost writes is overwritten, and nobody is told](bug-forked-log-is-overwritten.md)
- [A former leader's slow snapshot holds up the one that the range needs](bug-former-leader-holds-up-a-rescue.md)
- [A forwarded write that died with its connection waited out a second](bug-forward-outlives-its-connection.md)
- [A write applied twice if a frozen node's peers had been replaced](bug-frozen-node-outlives-its-peers.md)
- [A write applied twice if a frozen node's witnesses had restarted](bug-frozen-node-outlives-its-witnesses.md)
- [A write applied twice if a node's clock stood still while it held an attempt](bug-frozen-node-repeats-a-write.md)
- [One full disk and one sick node left a range silent](bug-full-disk-beside-a-sick-node.md)
- [A leader with a full disk kept its range if its successor was slow](bug-full-leader-keeps-its-range.md)
- [A log that filled during a recovery lost a write that had survived](bug-full-log-loses-a-write-during-recovery.md)
- [`FuzzMessage` fuzzed nothing](bug-fuzz-message-fuzzes-nothing.md)
- [A healthy cluster deleted a value for `GETDEL`, and threw the reply away](bug-getdel-drops-its-value.md)
- [Many `GETDEL`s of long values at once still lost some](bug-getdel-tries-crowd-each-other.md)
- [`/api/heat` keeps other clients out](bug-heat-keeps-clients-out.md)
- [A held-up command applied again if its planner had gone and come back](bug-held-up-call-outlasts-a-planner.md)
- [A command that had returned was carried out again, and undid the next one](bug-held-up-call-undoes-a-later-one.md)
- [A stranger's hoarded handshakes stop a node](bug-hoarded-handshakes.md)
- [An `init` that the first node never heard of allowed a second](bug-init-is-unknown-to-the-first-node.md)
- [`init` founds a new cluster over a node's own store](bug-init-over-a-store.md)
- [A node could not join while its link to the planner was broken](bug-join-needs-a-link-to-the-planner.md)
- [A range in the middle of a move elected both its faulty voters in turn](bug-joint-range-elects-faulty-voters.md)
- [A kept bug was caught for the wrong reason](bug-kept-bug-trips-an-invariant.md)
- [A key expired up to ten minutes late after a restart](bug-keys-expire-late-after-a-restart.md)
- [A clean stop lost a range's quiet time, if it came just after an election or a verify](bug-lull-is-lost-at-a-stop.md)
- [A key lost time if its next leader had lagged, or had crashed just after an election](bug-keys-lose-time-that-was-measured.md)
- [Keys that `recover` left unavailable were shown nowhere](bug-keys-without-a-range-are-not-shown.md)
- [A report that was too large for its link was sent again for ever](bug-large-report-is-sent-for-ever.md)
- [A hundred writers of large values get nothing served, and exhaust a small node](bug-large-values-collapse.md)
- [One bad byte after a power cut loses a confirmed write](bug-last-batch-rots.md)
- [Late answers for other ranges kept a leader whose appends were lost](bug-late-answers-excuse-lost-appends.md)
- [A leader that restarted without its data held its followers](bug-late-append-outlives-its-boot.md)
- [A call that is held up revives a restore that has ended](bug-late-claim-revives-a-restore.md)
- [A late manifest destroys the next backup in that place](bug-late-manifest.md)
- [A node that is late gets each write many times](bug-late-node-gets-each-write-many-times.md)
- [With one node dead and one late, a light client is refused as overload](bug-late-peer-taken-for-overload.md)
- [A leader that stepped down for a better majority won again at once](bug-leader-of-a-stalled-majority-wins-again.md)
- [A leader that could reach no spare node tried the same repair for ever](bug-leader-reaches-no-target.md)
- [In an overload, one answer that was less late than the others deposed leaders](bug-less-late-answer-deposes-leaders.md)
- [A log that relocates to make room fills the disk](bug-log-copies-fill-the-disk.md)
- [The scrub of the Raft log checks memory, and not the disk](bug-log-scrub-reads-memory.md)
- [A copy from when a node was alone votes for a replica that it has never heard of](bug-lone-copy-votes-for-a-stranger.md)
- [A range with one replica waits for the operator if it loses an unflushed entry](bug-lone-replica-loses-an-entry.md)
- [A power cut just after a missed split lost what the leftover had not flushed](bug-long-log-goes-before-its-flush.md)
- [A member list of over 1 MiB pins the system range](bug-long-member-list.md)
- [Routes with long keys take a node past its memory](bug-long-routes-exhaust-memory.md)
- [`backup` exits with 0 although its manifest went to another disk](bug-manifest-on-another-disk.md)
- [Thousands of clients, or a flood of lookups, collapse a cluster](bug-many-clients-collapse.md)
- [A voter that missed a split deleted the only copy of the other part](bug-missed-split-deletes-the-other-part.md)
- [A node whose appends are lost is made leader again and again](bug-mute-node-is-made-leader-again.md)
- [`MultiPut` does not always wrap its context's error](bug-multiput-hides-its-deadline.md)
- [One `MultiPut` of large values gets itself refused](bug-multiput-overloads-by-itself.md)
- [A `MultiPut` of large values took 48 s to be refused](bug-multiput-fails-slowly.md)
- [A snapshot that a range needed for its majority stayed paced](bug-needed-snapshot-is-paced.md)
- [Nothing was repaired while the planner kept changing](bug-no-repair-while-planners-change.md)
- [An old disk wears away the evidence by restarting](bug-old-disk-outboots-its-witness.md)
- [`GETDEL` destroyed a value that was far longer than its node expected, or whose leader died](bug-old-value-finds-no-room.md)
- [One bit of the manifest or the journal costs all of a node's data](bug-one-bit-costs-all-data.md)
- [One bit in a record of the Raft log costs the store at a restart](bug-one-bit-of-the-log-costs-the-store.md)
- [After one zone had grown, one crowded range made the planner crowd nearly all](bug-one-crowded-range-crowds-all.md)
- [A few seconds of failed reads make a salvage give up all of a node's data](bug-outage-gives-up-all-data.md)
- [A few seconds of failed reads retire sound stores](bug-outage-retires-sound-stores.md)
- [An overload of all nodes cost every idle range its leader](bug-overload-shuns-every-node.md)
- [Another client's `MGET` hung a Redis pipeline, which was then closed](bug-pipeline-misses-its-wake-up.md)
- [Pipelines of small commands ran every replica out of memory, again at each start](bug-pipelines-poison-the-log.md)
- [The planner stayed uneven for good when one range was unlike the rest](bug-planner-stays-uneven.md)
- [Once, a rebuilt span lacked more writes than the check allows](bug-rebuilt-span-lacked-two-seconds.md)
- [On a copied directory, a range that splits from a rebuilt one never serves](bug-rebuilt-range-splits-on-a-copy.md)
- [The plan of `recover` showed a leftover like a replica](bug-plan-hides-a-leftover.md)
- [Logs were compared only beside a suspect](bug-fork-needs-a-suspect.md)
- [A sound store was set aside if a snapshot or its removal came first](bug-sound-store-is-replaced.md)
- [`drover recover` cannot read a replica whose records are damaged](bug-records-without-a-copy.md)
- [`drover recover` uses nothing of a log with one bad sector](bug-recover-drops-a-damaged-log.md)
- [`recover` takes working ranges for dead if nodes join while it runs](bug-recover-empties-a-range-that-has-moved.md)
- [`recover` through a node that has been away bars the live survivors, and brings back old data](bug-recover-on-a-partial-view.md)
- [`recover` puts new ranges on a removed node](bug-recover-onto-a-removed-node.md)
- [`recover` overlooks newer nodes that have retired their stores, and brings back old data](bug-recover-overlooks-retired-survivors.md)
- [`recover` passes over a silent address in `--addr`, and brings back old data](bug-recover-passes-over-a-silent-address.md)
- [`recover` took 12 minutes while working ranges split](bug-recover-waits-for-splits.md)
- [The `incr` of django-redis lost concurrent increments](bug-redis-libraries-miscount.md)
- [A script whose outcome was unknown was sent again, and counted twice](bug-script-in-doubt-counts-twice.md)
- [A connection outlived an expired intermediate certificate](bug-connection-outlives-an-intermediate.md)
- [A Go client ignored a renewed certificate with a lower role](bug-client-ignores-a-lower-role.md)
- [`drover certs` replaced a node's certificate with a client's, and the reverse](bug-certs-replace-a-namesake.md)
- [An idle Go client lost the cluster with the nodes that it knew](bug-client-knows-only-its-seed.md)
- [A `MULTI` that got `NOAUTH` let the commands behind it through](bug-multi-without-a-password.md)
- [Two `drover certs password` at once undid each other](bug-password-changes-undo-each-other.md)
- [A bad line in `passwords` kept a node from starting again](bug-bad-password-line-stops-a-start.md)
- [After a refused `SELECT 1`, commands for that database went to database 0](bug-refused-select-uses-database-0.md)
- [rueidis and valkey-go served stale reads from their caches](bug-rueidis-caches-a-read.md)
- [go-redis repeated a whole pipeline whose first command was refused](bug-go-redis-repeats-a-pipeline.md)
- [go-redis still repeated a pipeline whose refused command ended with a read](bug-go-redis-repeats-a-cut-pipeline.md)
- [`DBSIZE` of a small database gave a partial count when a node died](bug-dbsize-counts-in-part.md)
- [After `hScan`, `sScan` or `zScan`, phpredis returned the values of other keys](bug-phpredis-hscan-shifts-replies.md)
- [One `TRYAGAIN` had a busy Redis connection refuse its `MSET`s for ever](bug-refusals-keep-each-other-alive.md)
- [A Redis write passed a refused `MSET` whose reply had not left](bug-write-passes-an-untold-mset.md)
- [A removed password works long after its two seconds](bug-removed-password-lingers.md)
- [A repeated `recover` lost a write that one run keeps](bug-repeated-recovery-loses-a-write.md)
- [A report on which the planner panicked would have been sent for ever](bug-report-that-panics-is-repeated.md)
- [Reports that had shrunk never grew again if every answer was slow](bug-reports-stay-small.md)
- [A sound backup cannot be restored if its ranges' first keys are long](bug-restore-with-long-bounds.md)
- [A restore succeeded without keys that a recovery had lost](bug-restore-trusts-lost-parts.md)
- [A store that is copied back over its own files is not noticed](bug-restored-store-keeps-its-seal.md)
- [A retired store rejoins only through `--join`](bug-retired-store-needs-join-list.md)
- [A retired store whose `roster.json` is damaged cannot be recovered](bug-retired-store-without-a-roster.md)
- [A retired store cannot be recovered if no copy of the member list is left anywhere](bug-retired-store-without-any-roster.md)
- [`recover` from an old kept member list bars sound nodes that it has seen](bug-kept-list-hides-newer-nodes.md)
- [`recover` from a kept member list bars the survivors of a later recovery](bug-kept-list-forgets-survivors.md)
- [A command that had been tried again could still undo the next one](bug-retried-command-applies-again.md)
- [A callback of `Client.Start` that tried again could overflow its stack](bug-retrying-callback-overflows-its-stack.md)
- [A node that was down while its peers were replaced never comes back](bug-returning-node-finds-nobody.md)
- [One bad bit in `roster.json` stops a node for good, or spreads to all nodes](bug-roster-bit.md)
- [A pipelined scan passes a write that got `TRYAGAIN`](bug-scan-passes-a-refusal.md)
- [A stranger's second ClientHello gets round the bound on handshakes](bug-second-client-hello-needs-no-slot.md)
- [A second missed split of one range lost the last good copy of its part](bug-second-leftover-has-no-tail.md)
- [A second `restore` deletes the record of the first](bug-second-restore-deletes-the-record.md)
- [A node that lacks its last acknowledged entry panics at every start](bug-short-log-panics.md)
- [A silent flood from one host keeps other hosts out](bug-silent-flood.md)
- [A drained node was called empty while it led a range](bug-silent-node-is-called-empty.md)
- [The second sync made slow disks count as stalled](bug-slow-disk-counts-as-stalled.md)
- [With one node dead and slow disks, a light client was refused as overload](bug-slow-disk-taken-for-overload.md)
- [Storage that is slow to answer is taken for hung, and no backup to it succeeds](bug-slow-storage-taken-for-hung.md)
- [A range with slow voters never elected a leader](bug-slow-voters-elect-nobody.md)
- [A snapshot that arrived just as a log entry was found damaged crashed the node](bug-snapshot-over-a-lost-entry-panics.md)
- [A replica that was receiving a snapshot was elected, and served nothing](bug-snapshot-receiver-is-elected.md)
- [A snapshot of the left part replaced the last good copy of the right part](bug-snapshot-replaces-last-copy-of-a-part.md)
- [A log that spares quiet ranges grows far past its limit](bug-spared-log-passes-its-limit.md)
- [A read-only client can make every later backup unrestorable](bug-split-at-a-scan-bound.md)
- [`split` waits 4 s for a new planner](bug-split-waits-for-the-planner.md)
- [A witness that has crashed does not guard the log with the lost writes](bug-stale-descriptor-leaves-a-log-unguarded.md)
- [With two stalled disks, writes ended as unknown in place of being refused](bug-stalled-majority-takes-writes.md)
- [Without a planner, the status called nodes with stalled disks live, and hid their ranges](bug-status-hides-stalled-disks.md)
- [Without the system range, `status` can omit an unfinished restore](bug-status-omits-a-restore.md)
- [An increment applied twice after its client's clock had stood still](bug-stopped-clock-repeats-a-write.md)
- [A write applied twice if its client's clock stood still, and no other node showed that](bug-stopped-clock-without-witness.md)
- [A node that reached only one peer kept its ranges from repair](bug-stranded-leader-blocks-repair.md)
- [A replayed TLS handshake stops a cluster](bug-strangers-certificates.md)
- [A node that led nothing lost its pool of credit to stray calls](bug-stray-calls-empty-the-pool.md)
- [Three flipped bits of the Raft log pass for one, and are served](bug-three-bits-pass-for-one.md)
- [Under TLS, a pipelined write passes one that got `TRYAGAIN`](bug-tls-backlog-passes-a-refusal.md)
- [A trial append cut a node off from the leader that needed it](bug-trial-silences-a-needed-follower.md)
- [A leader whose appends only trickle through keeps its range](bug-trickling-leader-keeps-its-range.md)
- [Two full disks kept a leader whose appends were lost](bug-two-full-disks-keep-a-mute-leader.md)
- [Unfinished TLS messages take a node past its memory](bug-unfinished-tls-messages.md)
- [Copies of a directory that never joined wait for ever](bug-unjoined-clones-wait.md)
- [A flood of large Redis gets had other clients' small commands refused](bug-unread-gets-take-the-redis-credit.md)
- [`drover verify` or the scrub restarts two damaged nodes together, and sound ranges go down](bug-verify-restarts-nodes-together.md)
- [`verify` never ends if a node restarts while ranges keep splitting](bug-verify-waits-for-splits.md)
- [A range refuses everything while a voter that it needs is a lease late](bug-voter-a-lease-late-is-taken-for-dead.md)
- [A voter took the term from the candidate that it had just voted for](bug-voter-takes-the-term.md)
- [An old disk serves although a peer that saw it is up](bug-witness-is-not-asked.md)
- [A planner that woke from a pause called a sick cluster healthy](bug-woken-planner-calls-healthy.md)
- [A write in doubt could end as unknown before its 5 s were over](bug-short-retention-lacks-a-margin.md)
- [A write that waited in the socket behind a full pipeline passed one that got `TRYAGAIN`](bug-write-behind-a-full-pipeline-passes.md)
- [A pipelined write passed a `GETSET` that had waited for room, and got `TRYAGAIN`](bug-write-passes-a-getset-without-room.md)
- [A write that arrived while its node was paused passed one that then got `TRYAGAIN`](bug-write-passes-after-a-pause.md)
- [Under TLS, a write passed a large `SET` that was refused for lack of memory](bug-tls-write-passes-a-large-set.md)
- [A pipelined write passes a `DEL` of several keys that gets `TRYAGAIN`](bug-write-passes-a-refused-del.md)
- [Writes of a Redis pipeline passed earlier ones of their key that got `TRYAGAIN`](bug-writes-pass-a-refused-one.md)
- [An address that was heard while there was no planner is kept for ever](bug-wrong-address-is-kept.md)
- [With a late voter, a tie still split the vote](bug-yield-ends-before-the-answer.md)

## Old words
Entries keep the words of their day. These tables give the names that the code and the docs use now.

### Packages
All packages were once directly in `internal/`. Each is now in one of eight folders, and nine have new names.

| Folder | Packages that kept their names | Renamed |
|---|---|---|
| `base` | clock, codec, health, ranges, wire | |
| `disk` | identity, raftlog, uring | storage → engine; erode → throttleddelete |
| `net` | admission, certs, poll, quota, rawio, transport | |
| `kv` | liveness, loadsplit, replica, store | machine → statemachine; transfer → snapshot |
| `cluster` | api, control, placement, and coordinator, latency, report, reporter and rpc, which were within control | atlas → rangemap; roster → membership |
| `routing` | chain, router | |
| `server` | admin, dashboard, node, resp | |
| `testing` | bench, chaos, demo, sim, workload | history → lincheck; local → localcluster; tether → faultinject |

`drover bench` and `drover chaos` are now `drover-lab bench` and `drover-lab chaos`.

### Terms
| Where | Old | New |
|---|---|---|
| Consensus | beat | heartbeat |
| | promise; backer | lease support; supporter |
| | handover | leadership transfer |
| | take office; abdicate | become leader; step down |
| | `majorityBehind` | `hasQuorum` |
| | cut (a range); cutter | split; `splitKeyFinder` |
| | seek (the message); wish | `KindNotLeading`; preferred leader |
| | `replica.Node` | `replica.Env` |
| | recall (how long sessions are kept); tick (an entry) | retention; clock entry |
| The store | turn (of the loop) | round. A turn is now only the store's part of one |
| | mail; letter; strays | inbox; envelope; unrouted messages |
| | orphans | early messages |
| | bury | write a tombstone |
| | transfer (of data) | snapshot stream |
| The disk | chore | segment maintenance |
| | erode | throttled delete |
| | cure | salvage |
| | move (of a range's entries within the Raft log) | relocation |
| | lane (of the spreader) | limiter |
| | sweeper | reclaimer |
| | shard (of the row cache) | stripe |
| | life (of a disk) | boot record |
| The control plane | atlas | range map |
| | roster | member list |
| | seat | coordinator leadership |
| | found (a cluster) | bootstrap |
| | `Control` | `control.Agent` and `control.Operator` |
| | roll; survey (in a recovery) | `nodeInfo`; diagnosis |
| The planner | order; obey | operation; execute |
| | flight | pending operation |
| | shard | `rangeInfo` |
| | giver; taker | source; target |
| | promised move, onward move | follow-up move |
| | exchange, barter, trade | swap |
| | company; lonely | copyset; of low scatter width |
| | refuge | replacement target |
| | flee | evict a leader |
| | campaign | balancing run |
| | swamped | overloaded |
| Nodes and clients | door | frontend |
| | life (of a node) | incarnation |
| | worker (the part of a node with a store) | `storeHost` |
| | prove (a disk); testimony | verify; sighting report |
| | lane (of the router) | key queue. A lane is now only a kind of connection |
| | patience | timeout; in the router, `refusalTimeout` |
| | setback | `lastErr` |
| | courier | `ReplyBatcher` |
| Testing | tether; post | fault injection; fault proxy |
| | order (of an operator); cure (of a fault); founder | admin op; heal; initial voter |
| | sweep; world; doubt (in lincheck) | breadth-first search; key state; indeterminate write |

Some words name mechanisms that have been removed. The pacer, spacer and metronome were forms of write coalescing, which
`transport.Rotation` and the loop's rounds now do. The window (a concurrency limit), the brake (a retry budget), and the lobby and
its usher (an admission queue) gave way to the credits of [admission](admission.md).
