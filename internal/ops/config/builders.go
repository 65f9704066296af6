package config

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// Builder is a builder that the network trusts.
type Builder struct {
	Name string    `toml:"name" json:"name,omitempty"`
	Key  PublicKey `toml:"key" json:"key"`
	// MaxBid caps the builder's bids at a relay with no simulator, in place of trust.DefaultMaxBid.
	MaxBid *Ether `toml:"max_bid_eth,omitempty" json:"max_bid_eth,omitempty"`
	// FirmBids records the builder's consent that no bid of its can be cancelled.
	FirmBids bool `toml:"firm_bids,omitempty" json:"firm_bids,omitempty"`
	// FirmBefore records its consent that none can from so long before their slot.
	FirmBefore Lead `toml:"firm_before,omitzero" json:"firm_before,omitzero"`
	// Collateral is the most that a bid may be worth and be served before it has been simulated.
	Collateral *Ether `toml:"collateral_eth,omitempty" json:"collateral_eth,omitempty"`
}

// Terms returns the terms on which the builder is listed.
func (b Builder) Terms() trust.Terms {
	terms := trust.Terms{Name: b.Name, FirmBids: b.FirmBids, FirmBefore: b.FirmBefore.Duration}
	if b.MaxBid != nil {
		terms.MaxBid = auction.Value(*b.MaxBid)
	}
	if b.Collateral != nil {
		terms.Collateral = auction.Value(*b.Collateral)
	}
	return terms
}

// Seeds returns what the roster says of builders.
func (r *Roster) Seeds() (f trust.File) {
	for _, b := range r.Builders {
		f.List(auction.PublicKey(b.Key), b.Terms())
	}
	for _, key := range r.Blocked {
		f.Block(auction.PublicKey(key))
	}
	return f
}

func (r *Roster) validateBuilders(f *tomlfile.File) {
	for i, b := range r.Builders {
		f.Require(b.Key != PublicKey{}, fmt.Sprintf("builders.%d.key", i), "missing: add the builder's public key")
	}
}

// Ether is an amount above zero, written as a decimal number of ETH. It converts to auction.Value.
type Ether auction.Value

var decimal = regexp.MustCompile(`^(\d{1,18})(?:\.(\d{1,18}))?$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *Ether) UnmarshalText(text []byte) error {
	parts := decimal.FindStringSubmatch(string(text))
	if parts == nil || strings.Trim(parts[0], "0.") == "" {
		return errors.New(`not an amount of ETH above zero: write one like "2.5"`)
	}
	wei, _ := new(big.Int).SetString(parts[1]+parts[2]+strings.Repeat("0", 18-len(parts[2])), 10)
	wei.FillBytes(e[:])
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (e Ether) MarshalText() ([]byte, error) { return []byte(e.String()), nil }

func (e Ether) String() string {
	const decimals = 18
	wei := new(uint256.Int).SetBytes32(e[:]).Dec()
	wei = strings.Repeat("0", max(decimals+1-len(wei), 0)) + wei
	point := len(wei) - decimals
	return strings.TrimSuffix(strings.TrimRight(wei[:point]+"."+wei[point:], "0"), ".")
}
