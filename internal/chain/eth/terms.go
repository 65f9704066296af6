package eth

import (
	"bytes"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/go-json-experiment/json"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// MaxTrustedBuilders is how many keys a proposer may name.
const MaxTrustedBuilders = 64

// Refusals of a bid that breaks its proposer's terms.
const (
	UntrustedBuilder   auction.Code = "untrusted_builder"
	SimulationRequired auction.Code = "simulation_required"
	ListedAddress      auction.Code = "listed_address"
)

var (
	untrusted   = auction.Refuse(UntrustedBuilder, "the slot's proposer takes bids only from the builders that it trusts, which its duty lists")
	unsimulated = auction.Refuse(SimulationRequired, "the slot's proposer takes only simulated bids, and this relay has no simulator")
)

// Terms are what a proposer asks of bids, besides their payment. A nil one asks nothing. It is never modified.
type Terms struct {
	// Builders are the only ones that may bid, if there are any.
	Builders []auction.PublicKey
	// SimulatedOnly refuses a bid that would be served before its simulation has ended.
	SimulatedOnly bool
	// Filtered asks for blocks that avoid the operators' list of addresses. Avoided is that list, once the terms are fixed for a slot.
	Filtered bool
	Avoided  *AddressList
}

// AllowsUnsimulated reports whether a bid may be served before its simulation has ended.
func (t *Terms) AllowsUnsimulated() bool { return t == nil || !t.SimulatedOnly }

// Admit says why no bid of a builder's may enter at a relay, if none may.
func (t *Terms) Admit(builder auction.PublicKey, hasSimulator bool) *auction.Refusal {
	switch {
	case t != nil && len(t.Builders) > 0 && !slices.Contains(t.Builders, builder):
		return untrusted
	case !hasSimulator && !t.AllowsUnsimulated():
		return unsimulated
	}
	return nil
}

// TrustedBuilders returns the keys as text, in order and each once.
func (t *Terms) TrustedBuilders() (keys []string) {
	for _, key := range t.distinctBuilders() {
		keys = append(keys, key.String())
	}
	return keys
}

func (t *Terms) distinctBuilders() []auction.PublicKey {
	return slices.Compact(slices.SortedFunc(slices.Values(t.Builders), func(a, b auction.PublicKey) int { return bytes.Compare(a[:], b[:]) }))
}

// Terms are stored as a byte of flags, a count of builders and their keys in order.
const (
	simulatedOnlyFlag = 1 << iota
	filteredFlag

	termsHeadSize = 2
)

// Encode returns the stored form, which is the same for equal terms. It leaves out Avoided.
func (t *Terms) Encode() ([]byte, error) {
	builders := t.distinctBuilders()
	if len(builders) > MaxTrustedBuilders {
		return nil, auction.Refuse(auction.TooLarge, "the trusted builders have %d keys, over the limit of %d", len(builders), MaxTrustedBuilders)
	}
	encoded := []byte{0, byte(len(builders))} //nolint:gosec // checked above
	if t.SimulatedOnly {
		encoded[0] |= simulatedOnlyFlag
	}
	if t.Filtered {
		encoded[0] |= filteredFlag
	}
	for _, key := range builders {
		encoded = append(encoded, key[:]...)
	}
	return encoded, nil
}

// DecodeTerms reads the terms with which some bytes start, and says how many they take. That is zero if they are cut short.
func DecodeTerms(encoded []byte) (t Terms, size int) {
	const keySize = len(auction.PublicKey{})
	if len(encoded) < termsHeadSize {
		return t, 0
	}
	if size = termsHeadSize + int(encoded[1])*keySize; size > len(encoded) {
		return t, 0
	}
	t.SimulatedOnly, t.Filtered = encoded[0]&simulatedOnlyFlag != 0, encoded[0]&filteredFlag != 0
	for key := range slices.Chunk(encoded[termsHeadSize:size], keySize) {
		t.Builders = append(t.Builders, auction.PublicKey(key))
	}
	return t, size
}

// SignedTerms are a validator's own word of its terms at one network of relays.
type SignedTerms struct {
	Terms     Terms
	Validator auction.PublicKey
	// Network is the name in the relays' roster.
	Network string
	// Timestamp is in Unix milliseconds.
	Timestamp uint64
	Signature Signature
}

// ParseSignedTerms reads a request's body without checking its signature.
func ParseSignedTerms(body []byte, isSSZ bool) (SignedTerms, error) {
	signed, _, err := decode[builderapi.SignedProposerTerms]("signed terms", body, isSSZ)
	if err != nil {
		return SignedTerms{}, err
	}
	m := signed.Message
	s := SignedTerms{
		Terms:     Terms{SimulatedOnly: m.DisableOptimistic, Filtered: m.Censoring},
		Validator: auction.PublicKey(m.Pubkey), Network: m.Network, Timestamp: m.Timestamp, Signature: Signature(signed.Signature),
	}
	for _, key := range m.TrustedBuilders {
		s.Terms.Builders = append(s.Terms.Builders, auction.PublicKey(key))
	}
	return s, nil
}

// Message returns what is signed.
func (s SignedTerms) Message() *builderapi.ProposerTerms {
	m := &builderapi.ProposerTerms{
		Pubkey: phase0.BLSPubKey(s.Validator), Network: s.Network, Timestamp: s.Timestamp, Censoring: s.Terms.Filtered, DisableOptimistic: s.Terms.SimulatedOnly,
		TrustedBuilders: []phase0.BLSPubKey{},
	}
	for _, key := range s.Terms.Builders {
		m.TrustedBuilders = append(m.TrustedBuilders, phase0.BLSPubKey(key))
	}
	return m
}

// MarshalJSON writes what ParseSignedTerms reads.
func (s SignedTerms) MarshalJSON() ([]byte, error) {
	return json.Marshal(&builderapi.SignedProposerTerms{Message: s.Message(), Signature: phase0.BLSSignature(s.Signature)})
}

// Signed returns the terms with key as their validator and signer.
func (s SignedTerms) Signed(network *Network, key *SecretKey) SignedTerms {
	s.Validator = key.Public()
	s.Signature = key.Sign(rootOf(s.Message()), network.BuilderDomain())
	return s
}

// Verify checks the validator's signature. Its refusal has what any other signer needs.
func (s SignedTerms) Verify(network *Network) error {
	if root, domain := rootOf(s.Message()), network.BuilderDomain(); !Verify(s.Validator, root, domain, s.Signature) {
		return auction.Refuse(auction.BadSignature, "the terms are not signed by %s: their root is %s, and the domain %#x", s.Validator, root, domain[:])
	}
	return nil
}
