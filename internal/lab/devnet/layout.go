package devnet

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

const (
	configFile     = "relay.toml"
	rosterFile     = "roster.toml"
	builderKeyFile = "builder-key.toml"
	pqKeyFile      = "builder-pq-key.toml"
)

// site says where a relay of a scenario runs.
type site struct {
	scenario.Relay
	// dir is the folder for its files, one level below the roster's.
	dir string
	// address is where the roster tells other relays to send packets.
	address string
	// localAddress, if set, is where it tells those of the same region to.
	localAddress string
	settings     config.Relay
}

func newSite(s *scenario.Scenario, relay scenario.Relay, root string) site {
	settings := config.Defaults()
	settings.Name = relay.Name
	settings.Roster = filepath.Join("..", rosterFile)
	settings.BulkMbit = s.Relay.BulkMbit
	settings.Retention, settings.TraceRetention = s.Relay.Retention, s.Relay.TraceRetention
	settings.Archive, settings.ArchiveKeyFile = s.Relay.Archive, s.Relay.ArchiveKeyFile
	settings.FaultInjection = true
	if s.Chain.HasGloas() {
		settings.BuilderKeyFile = builderKeyFile
	}
	if s.Chain.TestKey(s.Slots) != nil {
		settings.BuilderPQKeyFile = pqKeyFile
	}
	return site{Relay: relay, dir: filepath.Join(root, relay.Name), settings: settings}
}

// writeNetwork writes a roster, and each relay's keys and settings. The relays
// share one signing key, and the roster lists the load's builders and the extra ones.
func writeNetwork(root string, s *scenario.Scenario, sites []site, options *Options) (*config.Roster, error) {
	signer := eth.GenerateKey()
	r := &config.Roster{Name: "devnet", Regions: s.Network.Regions, CloseAt: s.Relay.CloseAt, ReplaceAfter: s.Relay.ReplaceAfter}
	r.Found(time.Now().Add(24 * time.Hour)) // a layout may wait for its machines
	for _, f := range s.Faults {            // an upgrade starts from the lowest level that it names
		if f.Level != 0 {
			r.FirstLevel = min(r.FirstLevel, f.Level)
		}
	}
	founded := r.FirstLevel
	if founded < level.Oldest { // the release that founds it knows no formats
		r.Format = 0
	}
	if founded == level.Unnamed {
		r.FirstLevel = 0
	}
	if s.Chain.HasGloas() {
		r.OnChainBuilder = onChainBuilder(s.Chain, options)
	}
	for _, site := range sites {
		keys := config.NewKeys(signer)
		if founded < level.Newest {
			site.settings.MaxLevel = founded
		}
		if err := site.write(keys, options.BuilderKey); err != nil {
			return nil, err
		}
		if tree := s.Chain.TestKey(s.Slots); tree != nil {
			if err := config.WritePQKey(filepath.Join(site.dir, pqKeyFile), tree, chain.ID, config.PublicKey(options.BuilderKey.Public())); err != nil {
				return nil, err
			}
		}
		member := config.Member{ID: site.ID, Name: site.Name, Region: site.RegionName, Voter: site.Voter, Address: site.address, LocalAddress: site.localAddress}
		member.PeerKey, member.SigningKey = keys.Public()
		r.Relays = append(r.Relays, member)
	}
	for i := range s.Traffic.AllBuilders() {
		builder := config.Builder{Name: fmt.Sprint("test-", i), Key: config.PublicKey(ethtest.Builder(i).Public())}
		if s.Traffic.Replays() { // a trace may hold bids above the default cap
			builder.MaxBid = new(config.MostEther)
		}
		if s.Traffic.CollateralEth > 0 {
			builder.Collateral = new(config.Ether(s.Traffic.Collateral()))
		}
		r.Builders = append(r.Builders, builder)
	}
	for i, key := range options.Builders {
		r.Builders = append(r.Builders, config.Builder{Name: fmt.Sprint("guest-", i), Key: key})
	}
	text, err := r.Marshal()
	if err != nil {
		return nil, err
	}
	return r, os.WriteFile(filepath.Join(root, rosterFile), text, 0o600)
}

// onChainBuilder leaves what follows from a deposit to whoever makes it. One bid may have a tenth of the stake.
func onChainBuilder(script chain.Script, options *Options) *config.OnChainBuilder {
	b := &config.OnChainBuilder{Key: config.PublicKey(options.BuilderKey.Public()), URLs: []string{ethtest.URL}}
	if options.Undeposited {
		return b
	}
	b.WithdrawalAddress = new(config.Address(ethtest.CoopOwner))
	if script.GloasEpoch > 0 {
		b.Index = new(ethtest.OnChainBuilder().Index)
	}
	if script.HasStake() {
		b.Wallet, b.MaxStakeBid = new(config.Address(ethtest.CoopWallet)), new(config.InEther(eth.Gwei(script.StakeETH*1e9/10)))
	}
	return b
}

func (s *site) write(keys *config.Keys, builderKey *eth.SecretKey) error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	if err := keys.Create(filepath.Join(s.dir, s.settings.KeyFile)); err != nil {
		return err
	}
	if file := s.settings.BuilderKeyFile; file != "" {
		if err := config.CreateBuilderKey(filepath.Join(s.dir, file), builderKey); err != nil {
			return err
		}
	}
	return tomlfile.Create(filepath.Join(s.dir, configFile), s.settings, 0o600)
}

// writeLines makes a file appear whole, for whoever is waiting for it.
func writeLines(path string, lines []string) error {
	draft := path + ".tmp"
	if err := os.WriteFile(draft, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
		return err
	}
	return os.Rename(draft, path)
}
