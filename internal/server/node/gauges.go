package node

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/kv/store"
	"github.com/drover-kv/drover/internal/net/admission"
)

// scrapeWait keeps a stuck loop from hiding the metrics that would explain it.
const scrapeWait = time.Second

// A gauge reports one figure. A name that ends in _total makes it a counter.
type gauge func(name, help string, value int64)

// Describe implements prometheus.Collector. It promises nothing, since what a
// scrape holds depends on whether the loop answers.
func (h *storeHost) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector, with the figures that cost nothing
// until someone asks.
func (h *storeHost) Collect(out chan<- prometheus.Metric) {
	var report gauge = func(name, help string, value int64) {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			kind = prometheus.CounterValue
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("drover_"+name, help, nil, nil), kind, float64(value))
	}
	disk := h.disk.Load()
	report("node_id", "The ID of this node's store.", int64(h.id.Node))
	report("disk_free_bytes", "Room on the data disk.", disk.free)
	report("disk_size_bytes", "Size of the data disk.", disk.total)
	report("disk_full", "Whether writes are refused for lack of room.", oneIf(disk.full))
	report("memory_budget_bytes", "What --memory allows.", h.budget.total)
	report("log_lines_lost_total", "Lines of the log that standard error did not take.", h.cfg.LogQueue.Lost())
	report("requests_open", "Requests that the store has yet to answer.", h.loop.open.Load())
	out <- prometheus.MustNewConstMetric(beatLength, prometheus.GaugeValue, h.loop.beat.Length().Seconds())
	h.collectVersions(out)
	h.collectClients(report)
	h.collectStore(report)
	h.collectStorage(report, out)
	h.collectSnapshots(report, out)
	h.collectControlTraffic(out)
	h.collectCluster(report, out)
}

var beatLength = prometheus.NewDesc("drover_beat_seconds",
	"The time for which input gathers before each round of work, to save CPU. Zero unless the node is busy and its peers take over 3 ms to answer.", nil, nil)

var controlSent = prometheus.NewDesc("drover_control_sent_bytes_total",
	"Bytes sent to other nodes in heartbeats, and in each of the control plane's calls, without headers.", []string{"kind"}, nil)

func (h *storeHost) collectControlTraffic(out chan<- prometheus.Metric) {
	sent := h.control.SentBytes()
	sent["heartbeat"] = h.peers.HeartbeatBytes()
	for kind, bytes := range sent {
		out <- prometheus.MustNewConstMetric(controlSent, prometheus.CounterValue, float64(bytes), kind)
	}
}

func (h *storeHost) collectClients(report gauge) {
	u := h.quota.Usage()
	report("client_connections", "Authenticated connections of clients, on all ports.", int64(u.Clients))
	report("client_connections_limit", "How many of those there may be.", int64(u.Limits.Clients))
	report("unauthenticated_connections", "Connections that have yet to authenticate.", int64(u.Guests))
	report("client_buffer_bytes", "Requests and answers held beyond each connection's allowance.", u.Bytes)
	report("client_expected_bytes", "A forecast of the answers to requests that are being served.", u.Expected)
	report("client_buffer_limit_bytes", "The budget for held and expected bytes.", u.Limits.Bytes)
	credit := h.server.Credit()
	report("read_credit_percent", "How much of its credit for reads the node grants. It falls while they are late.", int64(100*credit[admission.Reads]))
	report("write_credit_percent", "How much of its credit for small writes the node grants. It falls while they are late.", int64(100*credit[admission.Writes]))
	report("large_write_credit_percent", "How much of its credit for writes of over 4 KiB the node grants. It falls while they are late.", int64(100*credit[admission.LargeWrites]))
	report("unauthenticated_evicted_total", "Connections closed before they had authenticated, to make room for others.", u.Evicted.Guests)
	report("clients_evicted_total", "Authenticated connections closed to make room for others.", u.Evicted.Clients)
	report("clients_stalled_total", "Connections closed for holding scarce memory without sending or reading.", u.Evicted.Stalled)
}

func (h *storeHost) collectStore(report gauge) {
	type figures struct {
		store.Stats
		logBytes, logDamage int64
	}
	f, ok := ask(h, scrapeWait, func(s *store.Store) figures {
		return figures{s.Stats(), h.raftLog.DiskBytes(), h.raftLog.DamagedFiles()}
	})
	if !ok {
		return
	}
	report("replicas", "Replicas on this node.", int64(f.Replicas))
	report("replicas_waiting", "Replicas that have lost their data, and wait for a copy.", int64(f.Waiting))
	report("leaders", "Ranges that this node leads.", int64(f.Leaders))
	report("elections_total", "Elections won because a leader was missed. Leadership transfers and splits do not count.", f.Elections)
	report("reads_confirmed_total", "Reads for which this node asked followers whether it still leads.", h.meter.confirmedReads.Load()+f.LoopReads)
	report("reads_in_loop_total", "Those of them that had to enter their replica, as one of a locked key does.", f.LoopReads)
	report("garbage_replicas", "Removed replicas whose data is not yet deleted.", int64(f.Garbage))
	report("pending_bytes", "Writes that are accepted and not yet applied.", int64(f.PendingBytes))
	report("session_bytes", "Memory in which replicas remember writes, so that a retry applies once.", f.SessionBytes)
	report("session_budget_exceeded", "Whether this node's ranges remember writes for 5 s in place of 60 s, to save memory.", oneIf(f.OverSessionBudget))
	report("stalled", "Whether this node's disk has stopped moving.", oneIf(f.Stalled))
	report("messages_sent_total", "Messages to other nodes, heartbeats included.", int64(f.MessagesSent))
	report("log_disk_bytes", "Size of the Raft log's files.", f.logBytes)
	report("log_damaged_files_total", "Files of the Raft log in which a read or the scrub has found damage.", f.logDamage)
}

var fileReadTime = prometheus.NewDesc("drover_storage_file_read_seconds_total", "Time spent in reads of data files.", nil, nil)

func (h *storeHost) collectStorage(report gauge, out chan<- prometheus.Metric) {
	m := h.db.Metrics()
	report("storage_disk_bytes", "Size of the data's files.", m.DiskBytes)
	report("storage_reclaimable_bytes", "Of the data's files, what is known to be dead. An estimate.", m.DeadBytes)
	report("storage_l0_sublevels", "Sublevels of L0; reads pay for each.", int64(m.Sublevels))
	report("storage_debt_bytes", "Compaction that is due.", m.DebtBytes)
	report("storage_backlog_bytes", "Applied writes that Pebble has yet to take.", m.BacklogBytes)
	report("storage_memtable_bytes", "Size of the memtables.", m.MemtableBytes)
	report("storage_cache_bytes", "Size of the block cache.", m.CacheBytes)
	report("storage_cache_hits_total", "Blocks found in the cache.", m.CacheHits)
	report("storage_cache_misses_total", "Blocks read from files.", m.CacheMisses)
	report("storage_missed_gets_total", "Reads of one key, for a client or for a write, that the caches could not answer.", m.MissedGets)
	report("storage_missed_scans_total", "Scans of under 64 keys that the caches could not answer.", m.MissedScans)
	report("storage_warmed_rows_total", "Values read into the cache because this node came to lead their range.", m.WarmedRows)
	report("storage_file_reads_total", "Reads of data files, including those that the page cache answered.", m.FileReads)
	out <- prometheus.MustNewConstMetric(fileReadTime, prometheus.CounterValue, m.FileReadTime.Seconds())
	report("storage_applied_bytes_total", "Bytes of the writes that Pebble has taken.", m.AppliedBytes)
	report("storage_stalls_total", "Times that Pebble stopped taking writes.", m.Stalls)
	report("storage_flushed_bytes_total", "Bytes written by flushes.", m.FlushedBytes)
	report("storage_compacted_bytes_total", "Bytes written by compactions.", m.CompactedBytes)
	report("storage_ingested_bytes_total", "Bytes of snapshots ingested as tables.", m.IngestedBytes)
	report("storage_scrubbed_bytes_total", "Bytes that the scrub has read from the disk.", m.ScrubbedBytes)
	report("storage_scrub_passes_total", "Times that the scrub has reached the last of the data's files.", m.ScrubPasses)
	report("storage_on_shelves", "Whether the data has the layout shelves.", oneIf(m.Layout == engine.OnShelves))
	report("storage_unconverted_bytes", "Data that shelves have yet to copy out of Pebble's files.", m.Shelves.FrozenBytes)
	report("storage_tray_bytes", "On shelves, the files of recent writes, which folds keep at under half of the rest.", m.Shelves.TrayBytes)
	report("storage_index_bytes", "On shelves, the memory that holds indexes, and the keys of recent writes.", m.Shelves.MemoryBytes)
	damage := h.damage.Load()
	report("damage_found_total", "Times that this store has found a file damaged or unreadable. It counts across restarts.", int64(damage.Count))
	report("damage_last_timestamp_seconds", "When it last did, or zero.", max(damage.At.Unix(), 0))
}

var paceLimit = prometheus.NewDesc("drover_snapshot_limited", "What sets the pace of snapshots. Absent unless that pace holds them up.", []string{"reason"}, nil)

func (h *storeHost) collectSnapshots(report gauge, out chan<- prometheus.Metric) {
	s := h.snapshots.Stats()
	report("snapshot_budget_bytes_per_second", "The pace that snapshots are allowed, in each direction.", s.RateBytesPerS)
	if s.Limit != "" {
		out <- prometheus.MustNewConstMetric(paceLimit, prometheus.GaugeValue, 1, string(s.Limit))
	}
	report("snapshots_sending", "Snapshots being sent, or offered and waiting.", int64(s.Sending))
	report("snapshots_receiving", "Snapshots being received.", int64(s.Receiving))
	report("snapshots_queued", "Offers that wait here for a slot.", int64(s.Queued))
	report("snapshots_sent_total", "Snapshots sent.", s.Sent)
	report("snapshots_failed_total", "Snapshots that could not be sent.", s.SendsFailed)
	report("snapshots_received_total", "Snapshots received.", s.Received)
	report("snapshots_refused_total", "Snapshots refused, or broken off while being received.", s.Refused)
	report("snapshot_sent_bytes_total", "Bytes of snapshots sent.", s.BytesSent)
	report("snapshot_received_bytes_total", "Bytes of snapshots received.", s.BytesReceived)
}

func oneIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}
