package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// PolicyFormat is the first format of roster whose fingerprint covers its Policy.
const PolicyFormat = 2

// Policy is the part of a roster that decides money. Every relay applies the same one to a slot. It is never modified once made.
type Policy struct {
	CloseAt          *tomlfile.Duration `toml:"close_at,omitempty"`
	RequireSimulator bool               `toml:"require_simulator,omitempty"`
	// OnChainBuilder has the members' own URLs too.
	OnChainBuilder *OnChainBuilder `toml:"on_chain_builder,omitempty"`
}

// CoversPolicy reports whether those who approve the roster approve its Policy. Up to v0.6.1 each relay edited its own.
func (r *Roster) CoversPolicy() bool { return r.Format >= PolicyFormat }

// Policy returns what the roster sets.
func (r *Roster) Policy() *Policy {
	p := &Policy{CloseAt: r.CloseAt, RequireSimulator: r.RequireSimulator}
	if r.OnChainBuilder != nil {
		p.OnChainBuilder = new(*r.OnChainBuilder)
		urls := slices.Clone(r.OnChainBuilder.URLs)
		for _, m := range r.Relays {
			if m.URL != "" {
				urls = append(urls, m.URL)
			}
		}
		p.OnChainBuilder.URLs = slices.Compact(slices.Sorted(slices.Values(urls)))
	}
	return p
}

// SetPolicy replaces what the roster sets, and leaves its members' URLs.
func (r *Roster) SetPolicy(p *Policy) {
	r.CloseAt, r.RequireSimulator, r.OnChainBuilder = p.CloseAt, p.RequireSimulator, p.OnChainBuilder
}

// ParsePolicy reads what Text wrote.
func ParsePolicy(text string) (*Policy, error) {
	var r Roster
	f, err := tomlfile.Parse("a policy", []byte(text), &r)
	if err != nil {
		return nil, err
	}
	r.validateOnChainBuilder(f)
	return r.Policy(), f.Err()
}

// Text is the same for any two policies with the same Settings.
func (p *Policy) Text() string {
	plain := *p
	if b := p.OnChainBuilder; b != nil && b.GossipBids != nil && *b.GossipBids {
		plain.OnChainBuilder = new(*b)
		plain.OnChainBuilder.GossipBids = nil
	}
	text, err := toml.Marshal(plain)
	if err != nil {
		panic(err) // it holds only plain data
	}
	return string(text)
}

// Settings leaves out the keys that have their defaults. Fingerprints are made of it,
// so a new key must be left out unless it is set, and no value may change its form.
func (p *Policy) Settings() Terms {
	t := Terms{}
	if p.CloseAt != nil {
		t["close_at"] = p.Closing().String()
	}
	if p.RequireSimulator {
		t["require_simulator"] = "true"
	}
	b := p.OnChainBuilder
	if b == nil {
		return t
	}
	t["key"], t["urls"] = fmt.Sprintf("%#x", b.Key[:]), fmt.Sprintf("%q", b.URLs)
	if b.Index != nil {
		t["index"] = fmt.Sprint(*b.Index)
	}
	if b.WithdrawalAddress != nil {
		t["withdrawal_address"] = b.WithdrawalAddress.String()
	}
	if b.Wallet != nil {
		t["wallet"] = b.Wallet.String()
	}
	if b.MaxStakeBid != nil {
		t["max_stake_bid_eth"] = b.MaxStakeBid.String()
	}
	if b.GossipBids != nil && !*b.GossipBids {
		t["gossip_bids"] = "false"
	}
	return t
}

// Lines has a line for each setting, in order.
func (p *Policy) Lines() (lines []string) {
	settings := p.Settings()
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		lines = append(lines, key+" = "+settings[key])
	}
	return lines
}

// Difference is a setting that two policies give different values.
type Difference struct{ Key, This, Other string }

// Differences returns them in the order of their keys.
func (p *Policy) Differences(other *Policy) (found []Difference) {
	these, others := p.Settings(), other.Settings()
	keys := maps.Clone(these)
	maps.Copy(keys, others)
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if these[key] != others[key] {
			found = append(found, Difference{key, cmp.Or(these[key], "unset"), cmp.Or(others[key], "unset")})
		}
	}
	return found
}

// Contrast words the Differences, given where each policy is found. It is empty if there are none.
func (p *Policy) Contrast(here string, other *Policy, there string) string {
	var parts []string
	for _, d := range p.Differences(other) {
		parts = append(parts, fmt.Sprintf("`%s` is %s %s, but %s %s", d.Key, d.This, here, d.Other, there))
	}
	return strings.Join(parts, "; ")
}

// Closing returns how long after a slot's start its auction closes, or nil.
func (p *Policy) Closing() *time.Duration {
	if p.CloseAt == nil {
		return nil
	}
	return &p.CloseAt.Duration
}

// URLs returns those by which proposers may name the network.
func (p *Policy) URLs() []string {
	if p.OnChainBuilder == nil {
		return nil
	}
	return p.OnChainBuilder.URLs
}

// Lists reports whether one of the URLs has the host of an address, which is all that a proposer signs.
func (p *Policy) Lists(address string) bool {
	return slices.ContainsFunc(p.URLs(), eth.RequestAuth{Data: address}.Names)
}

// GossipsBids reports whether bids from the stake are offered on the gossip network too.
func (p *Policy) GossipsBids() bool {
	b := p.OnChainBuilder
	return b != nil && b.Wallet != nil && (b.GossipBids == nil || *b.GossipBids)
}

// Stake returns the wallet and the limit for one bid, or zeros if the network bids no stake.
func (p *Policy) Stake() (wallet eth.Address, maxBid eth.Gwei) {
	if b := p.OnChainBuilder; b != nil && b.Wallet != nil {
		return eth.Address(*b.Wallet), b.MaxStakeBid.Gwei()
	}
	return wallet, 0
}
