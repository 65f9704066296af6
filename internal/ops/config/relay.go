// Package config reads and writes the three files that a relay needs: its own
// settings, its keys, and the roster that the whole network shares.
package config

import (
	"cmp"
	"net"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// NoSimulator is the setting by which an operator takes listed builders' blocks on trust.
const NoSimulator = "none"

// Relay is one relay's settings.
type Relay struct {
	// Name is this relay's name in the roster.
	Name    string `toml:"name"`
	DataDir string `toml:"data_dir"`
	// Roster and KeyFile are paths, for LoadRoster and LoadKeys.
	Roster  string `toml:"roster"`
	KeyFile string `toml:"key_file"`
	// BuilderKeys is a folder, for LoadBuilderKeys, which a running relay reads again when it changes.
	BuilderKeys string `toml:"builder_keys,omitempty"`
	// BuilderKeyFile is a path, for LoadBuilderKey.
	BuilderKeyFile string `toml:"builder_key_file,omitempty"`
	// BuilderPQKeyFile is a path, for LoadFinishedPQKey.
	BuilderPQKeyFile string `toml:"builder_pq_key_file,omitempty"`

	// Listen is the public HTTP address, for builders and proposers.
	Listen string `toml:"listen"`
	// PeerListen is the UDP address for other relays.
	PeerListen string `toml:"peer_listen"`
	// AdminListen is the HTTP address for status, metrics and profiles.
	AdminListen string `toml:"admin_listen"`
	// AdminHosts are further names by which the admin listener is reached.
	AdminHosts []string `toml:"admin_hosts,omitempty"`
	TLSCert    string   `toml:"tls_cert,omitempty"`
	TLSKey     string   `toml:"tls_key,omitempty"`
	// TrustedProxies are the senders that name their clients by the PROXY protocol.
	TrustedProxies []Senders `toml:"trusted_proxies,omitempty"`

	// BeaconNodes are Beacon API URLs in order of preference.
	BeaconNodes []string `toml:"beacon_nodes"`
	// TrustedClients names further beacon clients that validate a block before they broadcast it.
	TrustedClients []string `toml:"trusted_clients,omitempty"`
	// UnsafePublishing allows beacon nodes that broadcast a block without validating it.
	UnsafePublishing bool `toml:"unsafe_publishing,omitempty"`
	// Simulators are the URLs of block validation JSON-RPC servers, in order of
	// preference. Without one, only listed builders may bid.
	Simulators []string `toml:"simulators,omitempty"`
	// Simulator is NoSimulator, or a single one, which Load puts first in Simulators.
	Simulator string `toml:"simulator,omitempty"`

	// BulkMbit is the fastest that payloads are sent to other relays, in Mbit/s.
	BulkMbit int `toml:"bulk_mbit"`
	// Retention is how long saved bids are kept. Zero keeps them for ever.
	Retention tomlfile.Duration `toml:"retention"`
	// TraceRetention, if set, is how long they stay in the data API.
	TraceRetention tomlfile.Duration `toml:"trace_retention,omitempty"`
	// Archive, if set, is a folder or a bucket's URL. ArchiveKeyFile is the path of a bucket's key.
	Archive        string `toml:"archive,omitempty"`
	ArchiveKeyFile string `toml:"archive_key_file,omitempty"`
	// Drain is how long a relay that is stopping goes on serving while it reports unready.
	Drain tomlfile.Duration `toml:"drain"`
	// MaxLevel, if set, keeps the network from rising above a level, so that its relays can go back to an earlier release.
	MaxLevel level.Level `toml:"max_level,omitempty"`
	// PretendLevel has a test relay offer a level that no release has yet, and that adds nothing.
	PretendLevel level.Level `toml:"pretend_level,omitempty"`
	// FaultInjection lets the admin listener skew the clock and break the disk.
	FaultInjection bool `toml:"fault_injection,omitempty"`
}

// Defaults returns the settings that apply where a file is silent.
func Defaults() Relay {
	return Relay{
		DataDir:     cmp.Or(os.Getenv("TOLLGATE_DATA_DIR"), "data"),
		Roster:      "roster.toml",
		KeyFile:     "keys.toml",
		Listen:      ":9062",
		PeerListen:  ":9063",
		AdminListen: "127.0.0.1:9064",
		BulkMbit:    500,
		Drain:       tomlfile.Duration{Duration: time.Second},

		TrustedClients: listInEnvironment("TOLLGATE_TRUSTED_CLIENTS"),
	}
}

// listInEnvironment reads a variable whose items are separated by commas.
func listInEnvironment(variable string) (items []string) {
	for item := range strings.SplitSeq(os.Getenv(variable), ",") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

// Load reads a relay's settings. Paths in the result are usable as they are.
func Load(path string) (*Relay, error) {
	r := Defaults()
	f, err := tomlfile.Read(path, &r)
	if err != nil {
		return nil, err
	}
	if r.Simulator == "" && len(r.Simulators) == 0 {
		r.Simulator = os.Getenv("TOLLGATE_SIMULATOR")
	}
	r.validate(f)
	f.Resolve("data_dir", &r.DataDir)
	f.Resolve("roster", &r.Roster)
	f.Resolve("key_file", &r.KeyFile)
	r.BuilderKeys = cmp.Or(r.BuilderKeys, BuilderKeysFolder)
	f.Resolve("builder_keys", &r.BuilderKeys)
	f.Resolve("builder_key_file", &r.BuilderKeyFile)
	f.Resolve("builder_pq_key_file", &r.BuilderPQKeyFile)
	f.Resolve("archive_key_file", &r.ArchiveKeyFile)
	if !r.hasBucket() {
		f.Resolve("archive", &r.Archive)
	}
	f.Resolve("tls_cert", &r.TLSCert)
	f.Resolve("tls_key", &r.TLSKey)
	if err := f.Err(); err != nil {
		return nil, err
	}
	if r.Simulator != "" && r.Simulator != NoSimulator {
		r.Simulators = append([]string{r.Simulator}, r.Simulators...)
	}
	return &r, nil
}

func (r *Relay) validate(f *tomlfile.File) {
	f.Require(r.Name != "", "name", "missing: set it to this relay's name in the roster")
	f.Require(r.DataDir != "", "data_dir", "empty: name a folder for saved bids")
	f.Require(r.Roster != "", "roster", "empty: name the file that `tollgate roster assemble` made")
	f.Require(r.KeyFile != "", "key_file", "empty: name the file that `tollgate keys` made")
	r.validateLevels(f)
	requireListener(f, "listen", r.Listen)
	requireListener(f, "peer_listen", r.PeerListen)
	requireListener(f, "admin_listen", r.AdminListen)
	f.Require(r.TLSCert == "" || r.TLSKey != "", "tls_cert", "needs tls_key as well")
	f.Require(r.TLSKey == "" || r.TLSCert != "", "tls_key", "needs tls_cert as well")
	f.Require(len(r.BeaconNodes) > 0, "beacon_nodes", `missing: list at least one, like ["http://localhost:5052"]`)
	for _, node := range r.BeaconNodes {
		requireURL(f, "beacon_nodes", node)
	}
	for _, name := range r.TrustedClients {
		f.Require(len(strings.TrimSpace(name)) >= 3, "trusted_clients", "%q would match almost any client: give the name with which the node's /eth/v1/node/version starts", name)
	}
	if r.Simulator == NoSimulator {
		f.Require(len(r.Simulators) == 0, "simulator", "says there is none, but simulators lists some: keep one of the two keys")
	} else if r.Simulator != "" {
		requireURL(f, "simulator", r.Simulator)
	}
	for _, node := range r.Simulators {
		requireURL(f, "simulators", node)
	}
	f.Require(r.BulkMbit > 0, "bulk_mbit", "must be above 0: set it a little under this machine's upload rate in Mbit/s")
	f.Require(r.BulkMbit <= 1_000_000_000, "bulk_mbit", "is too large: it is in Mbit/s")
	f.Require(r.Drain.Duration >= 0, "drain", `is negative: use a period like "10s"`)
	r.validateHistory(f)
}

func requireListener(f *tomlfile.File, key, address string) {
	_, ok := hostOf(address)
	f.Require(ok, key, `%q is not an address: write "host:port", or ":port" for every interface`, address)
}

func requireURL(f *tomlfile.File, key, text string) {
	u, err := url.Parse(text)
	ok := err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != ""
	f.Require(ok, key, "%q is not a URL: start it with http:// or https://", text)
}

// hostOf splits "host:port" and checks the port.
func hostOf(address string) (host string, ok bool) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", false
	}
	_, err = strconv.ParseUint(port, 10, 16)
	return host, err == nil
}
