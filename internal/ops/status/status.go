// Package status is what a relay tells its operator about itself.
package status

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/ops/policy"
	"github.com/tollgate-relay/tollgate/internal/records/builders"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// Status is the body of GET /status.
type Status struct {
	Name    string `json:"name"`
	Network string `json:"network"`
	Region  string `json:"region"`
	Voter   bool   `json:"voter"`
	// Unlisted is set if the roster in force does not list this relay.
	Unlisted bool   `json:"unlisted,omitempty"`
	Version  string `json:"version"`
	// Time is the relay's own clock.
	Time time.Time `json:"time"`
	// Started is false until a beacon node has answered. Until then the fields
	// that describe the network and the disk are empty.
	Started bool `json:"started"`
	// Ready means that no problem stops a job. Otherwise Refusing describes the first that does.
	Ready    bool   `json:"ready"`
	Refusing string `json:"refusing,omitempty"`
	Problems Health `json:"problems"`

	Roster membership.Progress `json:"roster"`
	Level  membership.Levels   `json:"level"`

	// Slot is that of the newest auction.
	Slot auction.Slot `json:"slot"`
	// CurrentSlot is the one in progress, by the voters' clocks.
	CurrentSlot auction.Slot `json:"current_slot"`
	// GloasFrom is the first slot of Gloas, if that is scheduled, and GloasProblem why the relay could not bid in it.
	GloasFrom    *auction.Slot `json:"gloas_from,omitempty"`
	GloasProblem string        `json:"gloas_problem,omitempty"`
	// BuilderPending is set if all that it lacks is the finality of the builder's deposit.
	BuilderPending bool `json:"builder_pending,omitempty"`
	// BuilderKeyProblem says why a file in builder_keys was not loaded.
	BuilderKeyProblem string `json:"builder_key_problem,omitempty"`
	// Stake is nil until Gloas is scheduled.
	Stake *onchain.Stake `json:"stake,omitempty"`
	// Agreed has the settings that decide money.
	Agreed policy.Report `json:"agreed"`
	// UnlistedHost is one by which a proposer has lately named this relay, and that none of the network's URLs has.
	UnlistedHost string `json:"unlisted_host,omitempty"`
	// Rules are those outside the fork schedule that this version or any voter's beacon node has.
	Rules eth.Rules `json:"rules,omitempty"`
	// PQKey is nil until the relay has a post-quantum key, or Izar is scheduled.
	PQKey *onchain.PQStanding `json:"pq_key,omitempty"`
	// PQLeaves is nil until it has the key and Izar is scheduled.
	PQLeaves *onchain.PQLeaves `json:"pq_leaves,omitempty"`
	// UnknownType is set for an epoch after a bid was refused for a transaction's type.
	UnknownType *eth.UnknownType `json:"unknown_transaction_type,omitempty"`
	// UnsupportedFrom is the first slot of a fork that this version does not know, if one is scheduled.
	UnsupportedFrom *auction.Slot `json:"unsupported_from_slot,omitempty"`
	// UnsupportedFork is its name, if the beacon nodes give one.
	UnsupportedFork string `json:"unsupported_fork,omitempty"`
	Recent          Recent `json:"recent"`
	// Staleness is how long ago the relay last had all that most regions had. It is nil if it never has.
	Staleness *Millis  `json:"staleness_ms"`
	Regions   []Region `json:"regions"`
	// Backlog is the longest that a peer's message has waited at this relay in the last few seconds.
	Backlog Millis `json:"backlog_ms"`
	// Undeliverable says why a signed block might not reach the chain, so that no header is served.
	Undeliverable string `json:"undeliverable,omitempty"`
	// Terms are the settings that every relay should share.
	Terms config.Terms `json:"terms"`
	// Peers lists only the relays with which something is amiss.
	Peers []Peer `json:"peers,omitempty"`
	// Sessions counts the relays with which this one has agreed keys, whether or not they are still up.
	Sessions int `json:"sessions"`
	// WireVersions counts them by the highest version that both ends know.
	WireVersions map[level.Level]int `json:"wire_versions"`
	// ClockAhead is measured against the median of the voters' clocks.
	ClockAhead   Millis                `json:"clock_ahead_ms"`
	SkewedClocks []Skew                `json:"skewed_clocks"`
	BeaconNodes  []beacon.NodeStatus   `json:"beacon_nodes"`
	Simulators   []blocksim.NodeStatus `json:"simulators"`
	// CertificateExpires is zero without TLS.
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`

	RepairPending int      `json:"repair_pending"`
	Refill        Refill   `json:"refill"`
	Disk          Disk     `json:"disk"`
	Archive       *Archive `json:"archive,omitempty"`
	Builders      Builders `json:"builders"`
	Validators    int      `json:"validators"`

	// Counters and Drops are totals since the start. Drops has one for each bounded queue.
	Counters map[string]uint64 `json:"counters"`
	Drops    map[string]uint64 `json:"drops"`
	Process
}

// Refill is how repair is getting on.
type Refill struct {
	// SecondsLeft is an estimate from the recent rate. It is left out while there is none.
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// FetchedBytes is what repair has brought to this relay since it started.
	FetchedBytes uint64 `json:"fetched_bytes"`
}

// Archive is how far a relay has filled its archive.
type Archive struct {
	NextSlot auction.Slot `json:"next_slot"`
	// Problem says why the last try failed, if it did.
	Problem string `json:"problem,omitempty"`
}

// Recent is what has gone wrong in the last few slots.
type Recent struct {
	// DiskWrite is the time of the last synced write, or of one under way if that is longer.
	DiskWrite Millis `json:"disk_write_ms"`
	// DiskSluggish is set while every write takes SluggishWrite or longer.
	DiskSluggish bool `json:"disk_sluggish,omitempty"`
	// Missed is the latest slot whose proposer signed one of this network's blocks in vain.
	Missed *Mishap `json:"missed,omitempty"`
	// MissedByProposer is the same where only the proposer is to blame.
	MissedByProposer *Mishap `json:"missed_by_proposer,omitempty"`
	Bidding
	// BeaconNodesAstray is set if, for two slots now, the relay's own nodes have been well behind the others or on another fork.
	BeaconNodesAstray *Mishap `json:"beacon_nodes_astray,omitempty"`
}

// Bidding is what has lately become of the bids that came in at a relay.
type Bidding struct {
	// Failing is set if, for two slots now, the relay has tried to save bids and saved none.
	Failing *Mishap `json:"bids_failing,omitempty"`
	// Refused is set if, for two slots now, it has turned every bid away, and no other relay has saved one.
	Refused *Mishap `json:"bids_refused,omitempty"`
	// Slow is set if saving them takes so long that the auction's last bids miss it.
	Slow *Mishap `json:"bids_slow,omitempty"`
}

// Mishap is what went wrong in one slot.
type Mishap struct {
	Slot  auction.Slot `json:"slot"`
	Cause string       `json:"cause"`
}

// Millis is a length of time in milliseconds.
type Millis float64

// InMillis converts a duration, to the microsecond.
func InMillis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

// Duration converts back.
func (m Millis) Duration() time.Duration { return time.Duration(m * Millis(time.Millisecond)) }

func (m Millis) String() string {
	if d := m.Duration(); d.Abs() >= 10*time.Second {
		return d.Round(time.Second).String()
	}
	return fmt.Sprintf("%.0f ms", float64(m))
}

// Region is how one region looks from a relay.
type Region struct {
	Name      string  `json:"name"`
	Fresh     bool    `json:"fresh"`
	Staleness *Millis `json:"staleness_ms"`
	RoundTrip Millis  `json:"round_trip_ms"`
	// Detoured means that what this relay sends there goes through another relay.
	Detoured bool `json:"detoured"`
	// CutOutward is set once the detour has lasted. At first both ends of a one-way cut take one, as both lose their replies.
	CutOutward bool `json:"cut_outward,omitempty"`
	// Slow is set while the link is much slower than usual.
	Slow     *Slowness `json:"slow,omitempty"`
	Voters   int       `json:"voters"`
	VotersUp int       `json:"voters_up"`
	// VotersStoring have a disk that takes bids, and VotersPublishing a working beacon node.
	VotersStoring    int `json:"voters_storing"`
	VotersPublishing int `json:"voters_publishing"`
	// Down names the voters that do not answer, and CutFrom those that do so only by way of another relay.
	Down    []string `json:"down,omitempty"`
	CutFrom []string `json:"cut_from,omitempty"`
	// Loss is set while too many of its packets are lost.
	Loss *Loss `json:"loss,omitempty"`
}

// Skew is a relay whose clock is out.
type Skew struct {
	Relay string `json:"relay"`
	Ahead Millis `json:"ahead_ms"`
}

func (s Skew) isOut() bool { return max(s.Ahead, -s.Ahead) > clockTolerance }

func (s Skew) String() string {
	if s.Ahead < 0 {
		return fmt.Sprintf("%s is %s behind", s.Relay, -s.Ahead)
	}
	return fmt.Sprintf("%s is %s ahead", s.Relay, s.Ahead)
}

// Disk is the state of the data folder's disk.
type Disk struct {
	Writable    bool   `json:"writable"`
	FreeBytes   uint64 `json:"free_bytes"`
	TotalBytes  uint64 `json:"total_bytes"`
	BytesPerDay uint64 `json:"bytes_per_day"`
	// MeasuredSeconds is the time over which BytesPerDay was taken.
	MeasuredSeconds float64 `json:"measured_seconds"`
	// LastsSeconds is how long until the disk is full, if nothing is deleted. It is nil if it is not filling.
	LastsSeconds *float64 `json:"lasts_seconds"`
	// Fills is false if the disk is not filling, or if the retention period will stop it in time.
	Fills bool `json:"fills"`
	// RetentionSeconds is zero if bids are kept for ever.
	RetentionSeconds float64 `json:"retention_seconds"`
}

// Builders sums up the lists in force.
type Builders struct {
	builders.Summary
	// ReloadProblem says why the roster file is not the one in force, if it is not.
	ReloadProblem string `json:"reload_problem,omitempty"`
}

// Process is what the relay costs its machine. Only Goroutines is known on every system.
type Process struct {
	PeakMemoryBytes uint64  `json:"peak_memory_bytes"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	Goroutines      int     `json:"goroutines"`
	OpenFiles       int     `json:"open_files"`
}

const (
	fetchTimeout = 5 * time.Second
	maxReplySize = 64 << 20
)

// ErrRefused means that the admin listener answered, with a refusal.
var ErrRefused = errors.New("the relay refused")

// Fetch reads a JSON document from the admin listener at "host:port" or a URL.
func Fetch(ctx context.Context, admin, path string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL(admin)+path, nil)
	if err != nil {
		return err
	}
	return exchange(request, into)
}

// Change posts an operator's command to the running relay that a config file describes.
func Change(ctx context.Context, configPath, path string, command, reply any) error {
	settings, err := config.Load(configPath)
	if err != nil {
		return err
	}
	secret, err := datadir.ReadRun(settings.DataDir)
	if err != nil {
		return fmt.Errorf("%w\nRun this command as the relay's user", err)
	}
	body, err := json.Marshal(command)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, baseURL(settings.AdminListen)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+secret)
	return exchange(request, reply)
}

func exchange(request *http.Request, into any) error {
	response, err := (&http.Client{Timeout: fetchTimeout, Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := io.LimitReader(response.Body, maxReplySize)
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(body)
		return fmt.Errorf("%w %s: %.300s (%s)", ErrRefused, request.URL, bytes.TrimSpace(reason), response.Status)
	}
	return json.NewDecoder(body).Decode(into)
}

func baseURL(admin string) string {
	if strings.Contains(admin, "://") {
		return strings.TrimSuffix(admin, "/")
	}
	if host, port, err := net.SplitHostPort(admin); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		admin = net.JoinHostPort("localhost", port)
	}
	return "http://" + admin
}
