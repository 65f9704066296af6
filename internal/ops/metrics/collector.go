package metrics

import (
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

type statusCollector func() status.Status

// Describe names nothing, as the set of metrics grows once the relay has started.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (read statusCollector) Collect(metrics chan<- prometheus.Metric) {
	s, out := read(), sink(metrics)
	out.gauge("ready", "1 if the relay can take bids, serve headers and deliver blocks.", flag(s.Ready), nil)
	out.gauge("info", "Always 1. The labels describe the relay.", 1, prometheus.Labels{
		"relay": s.Name, "relay_region": s.Region, "voter": strconv.FormatBool(s.Voter), "version": s.Version,
	})
	out.health(s.Problems)
	if !s.CertificateExpires.IsZero() {
		out.gauge("certificate_expiry_timestamp_seconds", "When the TLS certificate expires, in Unix time.", float64(s.CertificateExpires.Unix()), nil)
	}
	out.gauge("roster_reload_failed", "1 if the roster file is not the one in force.", flag(s.Builders.ReloadProblem != ""), nil)
	if !s.Started {
		return
	}
	out.gauge("slot", "The slot of the newest auction.", float64(s.Slot), nil)
	out.gauge("staleness_seconds", "Time since the relay last had all that most regions had.", seconds(s.Staleness), nil)
	out.gauge("backlog_seconds", "The longest that a peer's message has lately waited at this relay.", seconds(&s.Backlog), nil)
	out.gauge("clock_ahead_seconds", "This relay's clock less the voters' median.", seconds(&s.ClockAhead), nil)
	out.gauge("skewed_clocks", "Peers whose clocks are out.", float64(len(s.SkewedClocks)), nil)
	out.gauge("repair_pending", "Copies and audits that await repair.", float64(s.RepairPending), nil)
	out.gauge("roster_waiting", "The version of a roster that is installed here, and is due but not agreed, or 0.", float64(s.Roster.Waiting), nil)
	out.gauge("validators", "Registered validators.", float64(s.Validators), nil)
	out.gauge("builders_suspended", "Builders that are suspended for an invalid block.", float64(s.Builders.Suspended), nil)
	out.gauge("builders_digest", "The same at relays that know the same decisions about builders.", float64(s.Builders.Digest), nil)
	out.disk(s.Disk)
	out.stake(s.Stake)
	out.leaves(s.PQLeaves)
	for _, region := range s.Regions {
		out.region(region)
	}
	for i, node := range s.BeaconNodes {
		labels := prometheus.Labels{"index": strconv.Itoa(i), "node": node.URL}
		out.gauge("beacon_node_up", "1 if the beacon node is in sync and sends events.", flag(node.Connected), labels)
	}
	for i, node := range s.Simulators {
		labels := prometheus.Labels{"index": strconv.Itoa(i), "node": node.URL}
		out.gauge("simulator_up", "1 if the block simulator answered its last ping.", flag(node.Problem == ""), labels)
	}
	for name, count := range s.Counters {
		out.counter(name+"_total", counterHelp[name], count, nil)
	}
	for queue, count := range s.Drops {
		out.counter("dropped_total", "Work that a bounded queue refused or gave up.", count, prometheus.Labels{"queue": queue})
	}
}

var counterHelp = map[string]string{
	"peer_messages_shed":      "Peers' messages that were dropped in a backlog, as repeated or too old.",
	"offers":                  "Bids that came in at this relay.",
	"uploads":                 "Bids whose payload this relay asked the builder for.",
	"launches":                "Valid bids that this relay began to replicate.",
	"launch_finishes":         "Copies that this relay sent of a bid that may have won a date, as its first holders were late or lost.",
	"launch_retries":          "Times that this relay chose another holder for a bid, after one was silent.",
	"saved":                   "Bids that this relay acknowledged as saved.",
	"gossip_packets_sent":     "Control packets sent to other relays.",
	"cross_region_bytes_sent": "Bytes sent to relays in other regions.",
	"packets_rejected":        "Packets received that were malformed, replayed or not authentic.",
	"bulk_bytes_queued":       "Bytes of payloads and other large messages queued for other relays.",
	"bulk_repairs":            "Times that part of a large message was sent again, after packets were lost.",
	"piece_asks":              "Times that this relay asked a peer for the missing pieces of a payload.",
	"piece_bytes_resent":      "Bytes of payload that this relay sent to peers which had asked for missing pieces.",
}

type sink chan<- prometheus.Metric

func (out sink) health(health status.Health) {
	for _, job := range status.Jobs {
		out.gauge("able", "1 if no problem stops the relay from doing what the label says.", flag(health.Does(job)), prometheus.Labels{"to": string(job)})
	}
	for _, check := range status.Checks() {
		found := slices.DeleteFunc(slices.Clone(health), func(p status.Problem) bool { return p.Check != check })
		out.gauge("problems", "Problems of each kind that `tollgate status` reports.", float64(len(found)), prometheus.Labels{"check": check})
	}
}

func (out sink) region(r status.Region) {
	labels := prometheus.Labels{"region": r.Name}
	out.gauge("region_fresh", "1 if the region counts towards this relay's majority.", flag(r.Fresh), labels)
	out.gauge("region_staleness_seconds", "Time since the relay last had all that the region had.", seconds(r.Staleness), labels)
	out.gauge("region_round_trip_seconds", "Round trip to the region.", seconds(&r.RoundTrip), labels)
	out.gauge("region_voters", "The region's voters.", float64(r.Voters), labels)
	out.gauge("region_voters_up", "The region's voters that answer.", float64(r.VotersUp), labels)
}

func (out sink) disk(d status.Disk) {
	lasts := math.Inf(1)
	if d.LastsSeconds != nil {
		lasts = *d.LastsSeconds
	}
	out.gauge("disk_writable", "1 if the disk takes payloads.", flag(d.Writable), nil)
	out.gauge("disk_free_bytes", "Free space on the data folder's disk.", float64(d.FreeBytes), nil)
	out.gauge("disk_lasts_seconds", "Time until the disk is full, if nothing is deleted.", lasts, nil)
}

func (out sink) gauge(name, help string, value float64, labels prometheus.Labels) {
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (out sink) counter(name, help string, count uint64, labels prometheus.Labels) {
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, labels), prometheus.CounterValue, float64(count))
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// seconds takes nil as for ever.
func seconds(m *status.Millis) float64 {
	if m == nil {
		return math.Inf(1)
	}
	return m.Duration().Seconds()
}
