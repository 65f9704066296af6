package config

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// Roster is the file that every relay of a network shares.
type Roster struct {
	// Name keeps networks apart: relays with different names do not talk.
	Name string `toml:"name"`
	// Identity is random, and does the same for networks of one name. Those of the first releases have none.
	Identity roster.Fingerprint `toml:"identity,omitempty"`
	// Format says what the fingerprint covers. Releases up to v0.6.1 wrote none.
	Format uint8 `toml:"format,omitempty"`
	// FoundBy is when the voters of a first roster stop taking empty disks for a new network.
	FoundBy *time.Time `toml:"found_by,omitempty"`
	// FoundedAgain marks a first roster that takes the place of another network's, which its voters' disks may not show.
	FoundedAgain bool `toml:"founded_again,omitempty"`
	// FirstLevel is the level at which the network was founded. v0.6.0 wrote none.
	FirstLevel level.Level `toml:"first_level,omitempty"`
	// Version counts from 1. Each later one names the roster that it Replaces, and
	// takes over at FirstSlot or as soon after as that roster's voters agree.
	Version   uint32             `toml:"version,omitempty"`
	Replaces  roster.Fingerprint `toml:"replaces,omitempty"`
	FirstSlot auction.Slot       `toml:"first_slot,omitempty"`
	// LastID is the highest id of a relay that left under an earlier release, which kept no Left.
	LastID roster.RelayID `toml:"last_id,omitempty"`
	// Draft was written by earlier releases, and is ignored.
	Draft roster.Fingerprint `toml:"draft,omitempty"`

	Regions []string `toml:"regions"`
	// CloseAt, if set, is how long after a slot's start its auction closes.
	CloseAt *tomlfile.Duration `toml:"close_at,omitempty"`
	// RequireSimulator keeps a relay that has none from taking listed builders' blocks on trust.
	RequireSimulator bool `toml:"require_simulator,omitempty"`
	// ReplaceAfter, if set, is how long a voter may be silent before it loses its seat.
	ReplaceAfter *tomlfile.Duration `toml:"replace_after,omitempty"`
	// Blocked builders may never bid.
	Blocked []PublicKey `toml:"blocked,omitempty"`
	Relays  []Member    `toml:"relays"`
	// Left keeps the ids of the peer keys that have left.
	Left []Leaver `toml:"left,omitempty"`
	// Builders may bid even at a relay that has no simulator.
	Builders []Builder `toml:"builders,omitempty"`
	// OnChainBuilder is needed from Gloas on.
	OnChainBuilder *OnChainBuilder `toml:"on_chain_builder,omitempty"`

	members *roster.Roster
}

// Member is a relay's entry in the roster.
type Member struct {
	ID     roster.RelayID `toml:"id,omitempty"`
	Name   string         `toml:"name"`
	Region string         `toml:"region"`
	Voter  bool           `toml:"voter"`
	// Address is where other relays send their packets.
	Address string `toml:"address"`
	// LocalAddress, if set, is used in its place by the relays of the same region.
	LocalAddress string `toml:"local_address,omitempty"`
	// URL, if set, is the one that proposers are given for it.
	URL string `toml:"url,omitempty"`
	// PeerKey is the X25519 public key that other relays know it by.
	PeerKey Key32 `toml:"peer_key"`
	// SigningKey is the key that proposers check its headers against.
	SigningKey PublicKey `toml:"signing_key"`
}

// LoadRoster reads and validates a roster.
func LoadRoster(path string) (*Roster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseRoster(path, text, (*Roster).validateUnits)
}

// ParseRoster reads a roster that relays have agreed on, which must open even if a slip in its units got through.
func ParseRoster(name string, text []byte) (*Roster, error) {
	return parseRoster(name, text, func(*Roster, *tomlfile.File) {})
}

func parseRoster(name string, text []byte, alsoCheck func(*Roster, *tomlfile.File)) (*Roster, error) {
	var r Roster
	f, err := tomlfile.Parse(name, text, &r)
	if err != nil {
		return nil, err
	}
	alsoCheck(&r, f)
	if err := r.validate(f); err != nil {
		return nil, err
	}
	return &r, nil
}

// Members returns the membership of a loaded roster, as the protocol sees it.
func (r *Roster) Members() *roster.Roster { return r.members }

// RegionOf returns the number of a member's region.
func (r *Roster) RegionOf(m Member) roster.Region {
	return roster.Region(slices.Index(r.Regions, m.Region))
}

func (r *Roster) validate(f *tomlfile.File) error {
	f.Require(r.Name != "", "name", "missing: give the network a name")
	r.validateSuccession(f)
	r.validateRegions(f)
	r.validateRelays(f)
	r.validateBuilders(f)
	r.validateOnChainBuilder(f)
	if err := f.Err(); err != nil {
		return err
	}
	return r.index()
}

// index builds the membership.
func (r *Roster) index() (err error) {
	members := make([]roster.Member, len(r.Relays))
	for i, m := range r.Relays {
		members[i] = roster.Member{ID: m.ID, Region: r.RegionOf(m), Voter: m.Voter}
	}
	r.members, err = roster.New(members)
	return err
}

func (r *Roster) validateRegions(f *tomlfile.File) {
	f.Require(len(r.Regions) >= 3 && len(r.Regions) <= roster.MaxRegions,
		"regions", "lists %d, but a network needs 3 to %d", len(r.Regions), roster.MaxRegions)
	voters := map[string]int{}
	for _, m := range r.Relays {
		if m.Voter {
			voters[m.Region]++
		}
	}
	if r.Replaces == 0 && !r.FoundedAgain && r.FirstLevel >= level.Facts { // earlier releases founded networks on any names
		err := r.CheckNewRegions(nil)
		f.Require(err == nil, "regions", "%v", err)
	}
	for i, region := range r.Regions {
		f.Require(slices.Index(r.Regions, region) == i, "regions", "lists %q twice", region)
		n := voters[region]
		f.Require(n%2 == 1 && n <= roster.MaxVotersPerRegion,
			"regions", "%q has %d voters: set voter = true on 1, 3, 5 or 7 of its relays", region, n)
	}
}

func (r *Roster) validateRelays(f *tomlfile.File) {
	type field struct {
		name  string
		value any
	}
	owners := map[field]string{}
	for i, m := range r.Relays {
		prefix := fmt.Sprintf("relays.%d.", i)
		m.validate(f, prefix)
		f.Require(m.ID > 0, prefix+"id", "missing: give the relay a number from 1 that no other has had")
		f.Require(slices.Contains(r.Regions, m.Region), prefix+"region", "%q is not one of the regions %q", m.Region, r.Regions)
		for _, unique := range []field{{"id", m.ID}, {"name", m.Name}, {"address", m.Address}, {"peer_key", m.PeerKey}} {
			owner, taken := owners[unique]
			f.Require(!taken, prefix+unique.name, "is the same as that of %q: each relay needs its own", owner)
			owners[unique] = m.Name
		}
	}
}

// AddressFrom returns where a relay in a region sends its packets for the member.
func (m *Member) AddressFrom(region string) string {
	if region == m.Region && m.LocalAddress != "" {
		return m.LocalAddress
	}
	return m.Address
}

// validate checks the fields that a member chooses for itself.
func (m *Member) validate(f *tomlfile.File, prefix string) {
	const copyIt = "missing: copy it from what `tollgate keys` printed"
	host, ok := hostOf(m.Address)
	f.Require(m.Name != "", prefix+"name", "missing: give the relay a name")
	f.Require(m.Region != "", prefix+"region", "missing: name the relay's region")
	f.Require(ok && host != "", prefix+"address", `%q is not an address: write the "host:port" that other relays reach it at`, m.Address)
	localHost, ok := hostOf(m.LocalAddress)
	f.Require(m.LocalAddress == "" || ok && localHost != "", prefix+"local_address", `%q is not an address: write a "host:port"`, m.LocalAddress)
	if m.URL != "" {
		requireURL(f, prefix+"url", m.URL)
	}
	f.Require(m.PeerKey != Key32{}, prefix+"peer_key", copyIt)
	f.Require(m.SigningKey != PublicKey{}, prefix+"signing_key", copyIt)
}
