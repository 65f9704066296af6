package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// Amendment is how a roster's Policy differs from the one before. What is zero stays as it was.
type Amendment struct {
	// BuilderFile is the path of a file with a whole [on_chain_builder].
	BuilderFile string
	// Builder moves the network to the builder with this key, and leaves the rest of the table.
	Builder     *PublicKey
	Wallet      *Address
	MaxStakeBid *Ether
	NoStake     bool
	// URLs gives relays their own, by name.
	URLs              map[string]string
	AddURLs, DropURLs []string
}

// amend comes once the relays are as they will be.
func (r *Roster) amend(a Amendment, before *Roster) error {
	if a.BuilderFile != "" {
		var file struct {
			Builder *OnChainBuilder `toml:"on_chain_builder"`
		}
		f, err := tomlfile.Read(a.BuilderFile, &file)
		if err != nil {
			return err
		}
		if f.Require(file.Builder != nil, "on_chain_builder", "missing: this file should hold the table that `tollgate builder-key` printed"); f.Err() != nil {
			return f.Err()
		}
		r.OnChainBuilder = file.Builder
	}
	for _, name := range slices.Sorted(maps.Keys(a.URLs)) {
		if _, err := r.named(name); err != nil {
			return err
		}
		r.Relays[slices.IndexFunc(r.Relays, func(m Member) bool { return m.Name == name })].URL = a.URLs[name]
	}
	if r.OnChainBuilder == nil {
		if a.Builder != nil || a.Wallet != nil || a.MaxStakeBid != nil || len(a.AddURLs)+len(a.DropURLs) > 0 {
			return fmt.Errorf("%w: give one with --on-chain-builder", errNoBuilder)
		}
		return nil
	}
	b := new(*r.OnChainBuilder)
	r.OnChainBuilder = b
	if a.Builder != nil && *a.Builder != b.Key {
		b.Key, b.Index = *a.Builder, nil
	}
	if b.Wallet, b.MaxStakeBid = cmp.Or(a.Wallet, b.Wallet), cmp.Or(a.MaxStakeBid, b.MaxStakeBid); a.NoStake {
		b.Wallet, b.MaxStakeBid = nil, nil
	}
	for _, address := range a.DropURLs {
		if !slices.Contains(b.URLs, address) {
			return fmt.Errorf("%q is not among the `urls` %q: a relay's own goes with the relay, or changes with --url", address, b.URLs)
		}
	}
	// A relay's own URL is kept only in its entry, so that it leaves with the relay.
	b.URLs = append(slices.DeleteFunc(slices.Clone(b.URLs), func(address string) bool {
		isOwn := slices.ContainsFunc(r.Relays, func(m Member) bool { return m.URL == address })
		return isOwn || slices.Contains(a.DropURLs, address) || before.isAtHostOf(address) && !r.isAtHostOf(address)
	}), a.AddURLs...)
	return nil
}

// isAtHostOf reports whether a URL names the machine of one of the relays.
func (r *Roster) isAtHostOf(address string) bool {
	names := eth.RequestAuth{Data: address}.Names
	return slices.ContainsFunc(r.Relays, func(m Member) bool { return names(m.URL) || names(m.Address) })
}

// KnowsURLOf reports whether the roster shows the URL by which proposers know a relay.
func (r *Roster) KnowsURLOf(m Member) bool { return m.URL != "" || r.Policy().Lists(m.Address) }

// CheckJoiners refuses a new relay that would refuse every proposer. One that shares a signing key is behind a URL that is there already.
func (r *Roster) CheckJoiners(before *Roster) (err error) {
	for _, m := range r.Relays {
		isKin := func(other Member) bool { return other.Name == m.Name || other.SigningKey == m.SigningKey }
		if r.OnChainBuilder != nil && !r.KnowsURLOf(m) && !slices.ContainsFunc(before.Relays, isKin) {
			err = errors.Join(err, fmt.Errorf("the new relay %s has no URL, so from Gloas on it would refuse every proposer: pass --url %[1]s=https://... to `tollgate roster next`", m.Name))
		}
	}
	return err
}

// ChangesFrom names the relays that join or leave, and each change to the Policy.
func (r *Roster) ChangesFrom(before *Roster) (changes []string) {
	onlyIn := func(a, b *Roster, verb string) {
		var names []string
		for _, m := range a.Relays {
			if !slices.ContainsFunc(b.Relays, func(other Member) bool { return other.Name == m.Name && other.PeerKey == m.PeerKey }) {
				names = append(names, m.Name)
			}
		}
		if names != nil {
			changes = append(changes, verb+" "+strings.Join(names, ", "))
		}
	}
	onlyIn(before, r, "removes")
	onlyIn(r, before, "adds")
	for _, d := range before.Policy().Differences(r.Policy()) {
		changes = append(changes, fmt.Sprintf("%s from %s to %s", d.Key, d.This, d.Other))
	}
	return changes
}
