package ethtest

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"

	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/heze"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Host and URL are what proposers call a test network, whichever relay they reach.
const (
	Host = "relay.test"
	URL  = "https://" + Host
)

// Preferences returns the signed preferences of a slot's proposer, which are those of its Registration.
func Preferences(network *eth.Network, slot auction.Slot, proposer int) *gloas.SignedProposerPreferences {
	return PreferencesOn(network, slot, proposer, auction.Hash{}, FeeRecipient(proposer))
}

// PreferencesOn returns preferences for the branch that has a dependent root.
func PreferencesOn(network *eth.Network, slot auction.Slot, proposer int, dependentRoot auction.Hash, recipient eth.Address) *gloas.SignedProposerPreferences {
	message := &gloas.ProposerPreferences{
		DependentRoot: phase0.Root(dependentRoot), ProposalSlot: phase0.Slot(slot), ValidatorIndex: phase0.ValidatorIndex(proposer),
		FeeRecipient: bellatrix.ExecutionAddress(recipient), TargetGasLimit: GasLimit,
	}
	return SignPreferences(network, message)
}

// SignPreferences signs preferences with the key of the validator that they name.
func SignPreferences(network *eth.Network, message *gloas.ProposerPreferences) *gloas.SignedProposerPreferences {
	signature := Validator(int(message.ValidatorIndex)).Sign(must(message.HashTreeRoot()), network.PreferencesDomain(auction.Slot(message.ProposalSlot)))
	return &gloas.SignedProposerPreferences{Message: message, Signature: phase0.BLSSignature(signature)}
}

// RequestAuth returns a proposer's signed auth for its requests to the builder that data names.
func RequestAuth(network *eth.Network, slot auction.Slot, proposer int, data string) *builderapi.SignedRequestAuth {
	return SignAuth(network, slot, Validator(proposer), data)
}

// DelegatedAuth returns a sidecar's auth for a host, which holds the proposer's consent to the sidecar's key.
func DelegatedAuth(network *eth.Network, slot auction.Slot, proposer int, host string) *builderapi.SignedRequestAuth {
	key := Delegate().Public()
	consent := RequestAuth(network, slot, proposer, string(key[:])).Signature
	return SignAuth(network, slot, Delegate(), fmt.Sprintf("%s?delegate=0x%x&signature=0x%x", host, key[:], consent[:]))
}

// Delegate is the sidecar's key, which is no validator's.
func Delegate() *eth.SecretKey { return Builder(0) }

// SignAuth is RequestAuth under any key.
func SignAuth(network *eth.Network, slot auction.Slot, key *eth.SecretKey, data string) *builderapi.SignedRequestAuth {
	message := &builderapi.RequestAuth{Data: []byte(data), Slot: uint64(slot)}
	signature := key.Sign(must(ssz.HashTreeRoot(message)), network.RequestAuthDomain())
	return &builderapi.SignedRequestAuth{Message: message, Signature: phase0.BLSSignature(signature)}
}

// Encode returns a container as the body of a request.
func Encode(container any, isSSZ bool) []byte {
	if isSSZ {
		return must(ssz.MarshalSSZ(container))
	}
	return must(json.Marshal(container))
}

// PayloadBid is a relay's answer to getExecutionPayloadBid, as a proposer sees it.
type PayloadBid struct {
	*gloas.SignedExecutionPayloadBid
	// PQSignature replaces the signature from Izar on.
	PQSignature *izar.Signature
}

// ParsePayloadBid decodes the body of a response.
func ParsePayloadBid(body []byte, isSSZ bool) (PayloadBid, error) {
	var versioned struct{ Version eth.Fork }
	if isSSZ && len(body) > 4 && binary.LittleEndian.Uint32(body) > izar.SignatureSize || !isSSZ && json.Unmarshal(body, &versioned) == nil && versioned.Version >= eth.Izar {
		bid := new(izar.SignedPayloadBid)
		err := DecodeReply(body, isSSZ, bid)
		return fromIzar(bid), err
	}
	bid := new(gloas.SignedExecutionPayloadBid)
	return PayloadBid{SignedExecutionPayloadBid: bid}, DecodeReply(body, isSSZ, bid)
}

func fromIzar(bid *izar.SignedPayloadBid) PayloadBid {
	return PayloadBid{&gloas.SignedExecutionPayloadBid{Message: bid.Message}, &bid.Signature}
}

// BlockHash returns the execution block hash on offer.
func (b PayloadBid) BlockHash() auction.Hash { return auction.Hash(b.Message.BlockHash) }

// ParentHash returns the execution block that the offer builds on.
func (b PayloadBid) ParentHash() auction.Hash { return auction.Hash(b.Message.ParentBlockHash) }

// Counted returns what a proposer with a cap on execution payments makes of the bid.
func (b PayloadBid) Counted(paymentCap eth.Gwei) eth.Gwei {
	return eth.Gwei(b.Message.Value) + min(eth.Gwei(b.Message.ExecutionPayment), paymentCap)
}

// Value returns what the proposer is promised in either way, in wei.
func (b PayloadBid) Value() (wei auction.Value) {
	gwei := new(big.Int).SetUint64(uint64(b.Counted(eth.NoCap)))
	gwei.Mul(gwei, big.NewInt(params.GWei)).FillBytes(wei[:])
	return wei
}

// Check makes the checks of process_execution_payload_bid, but for the builder's balance, and the proposer's own.
func (b PayloadBid) Check(network *eth.Network, a *eth.Attributes, builder auction.PublicKey) error {
	return b.CheckAmong(network, a, OnlyBuilder(builder))
}

// BuilderKeys has a chain's builders, by index.
type BuilderKeys map[uint64]auction.PublicKey

// OnlyBuilder is a chain whose one builder has OnChainBuilder's index.
func OnlyBuilder(key auction.PublicKey) BuilderKeys { return BuilderKeys{builderIndex: key} }

// CheckAmong is Check on a chain with any builders.
func (b PayloadBid) CheckAmong(network *eth.Network, a *eth.Attributes, builders BuilderKeys) error {
	root, err := b.Message.HashTreeRoot()
	builder, listed := builders[uint64(b.Message.BuilderIndex)]
	switch bid := b.Message; {
	case err != nil:
		return err
	case !listed:
		return fmt.Errorf("there is no builder %d", bid.BuilderIndex)
	case network.InIzar(a.Slot) != (b.PQSignature != nil) || !verify(builder, root, network.BeaconBuilderDomain(a.Slot), b.Signature, b.PQSignature):
		return errors.New("bid has an invalid signature")
	case bid.Value != 0 && eth.Address(bid.FeeRecipient) != FeeRecipient(int(a.ProposerIndex)):
		return fmt.Errorf("bid has the stake pay %s, which is not the proposer's fee recipient", bid.FeeRecipient)
	case auction.Slot(bid.Slot) != a.Slot || b.ParentHash() != a.ParentHash || auction.Hash(bid.ParentBlockRoot) != a.ParentRoot:
		return errors.New("bid has the wrong slot or parent")
	case auction.Hash(bid.PrevRandao) != a.PrevRandao:
		return errors.New("bid has the wrong prev_randao")
	}
	return nil
}

// BeaconBlock is a signed block from Gloas on. Tests may change it and call Sign again.
// In later forks it is still held in Gloas's container, and is encoded and hashed in their own.
type BeaconBlock struct {
	*gloas.SignedBeaconBlock
	// hezeRequests, in Heze, stands in for the body's ParentExecutionRequests.
	hezeRequests *heze.ExecutionRequests
	// Izar has the signature from then on, and all of the body but its graffiti.
	Izar *izar.SignedBeaconBlock
}

// SignBlock wraps the bid in a block, and signs that with the key of Validator(ProposerIndex). Only Izar's has votes.
func (b PayloadBid) SignBlock(network *eth.Network, attributes *eth.Attributes, votes ...*izar.Attestation) BeaconBlock {
	block := BeaconBlock{SignedBeaconBlock: &gloas.SignedBeaconBlock{Message: &gloas.BeaconBlock{
		Slot:          phase0.Slot(attributes.Slot),
		ProposerIndex: phase0.ValidatorIndex(attributes.ProposerIndex),
		ParentRoot:    phase0.Root(attributes.ParentRoot),
		Body: &gloas.BeaconBlockBody{
			ETH1Data:                  &phase0.ETH1Data{BlockHash: make([]byte, 32)},
			SyncAggregate:             &altair.SyncAggregate{SyncCommitteeBits: make([]byte, 64)},
			SignedExecutionPayloadBid: b.SignedExecutionPayloadBid,
			ParentExecutionRequests:   &gloas.ExecutionRequests{},
		},
	}}}
	if fork, _ := network.ForkAt(attributes.Slot); fork >= eth.Izar {
		bid := &izar.SignedPayloadBid{Message: b.Message, Signature: *cmp.Or(b.PQSignature, new(izar.Signature))}
		block.Izar = &izar.SignedBeaconBlock{Message: &izar.BeaconBlock{Body: &izar.BeaconBlockBody{
			Attestations: votes, SignedExecutionPayloadBid: bid, ParentExecutionRequests: new(eth.Requests),
		}}}
	} else if fork >= eth.Heze {
		block.hezeRequests = new(heze.ExecutionRequests)
	}
	block.Sign(network, Validator(int(attributes.ProposerIndex)))
	return block
}

// Sign replaces the block's signature.
func (b BeaconBlock) Sign(network *eth.Network, key *eth.SecretKey) {
	if domain := network.ProposerDomain(auction.Slot(b.Message.Slot)); b.Izar != nil {
		b.Izar.Signature = signPQ(key, b.Root(), domain)
	} else {
		b.Signature = phase0.BLSSignature(key.Sign(b.Root(), domain))
	}
}

// Root returns the beacon block root.
func (b BeaconBlock) Root() auction.Hash {
	if b.Fork() >= eth.Heze {
		_, message := b.inLaterFork()
		return must(ssz.HashTreeRoot(message))
	}
	return must(b.Message.HashTreeRoot())
}

// Bid returns the bid that the block takes.
func (b BeaconBlock) Bid() PayloadBid {
	if b.Izar != nil {
		return fromIzar(b.Izar.Message.Body.SignedExecutionPayloadBid)
	}
	return PayloadBid{SignedExecutionPayloadBid: b.Message.Body.SignedExecutionPayloadBid}
}

// SSZ returns the body of a request to the beacon blocks endpoint.
func (b BeaconBlock) SSZ() []byte {
	if b.Fork() >= eth.Heze {
		signed, _ := b.inLaterFork()
		return Encode(signed, true)
	}
	return must(b.MarshalSSZ())
}

// JSON returns the body of a request to the beacon blocks endpoint.
func (b BeaconBlock) JSON() []byte {
	if b.Fork() >= eth.Heze {
		return b.laterJSON()
	}
	decoded := new(gloas.SignedBeaconBlock) // which has empty lists for nil ones
	_ = decoded.UnmarshalSSZ(b.SSZ())
	return must(decoded.MarshalJSON())
}

// Check verifies the proposer's signature and the bid.
func (b BeaconBlock) Check(network *eth.Network, a *eth.Attributes, builder auction.PublicKey) error {
	return b.CheckAmong(network, a, OnlyBuilder(builder))
}

// CheckAmong is Check on a chain with any builders.
func (b BeaconBlock) CheckAmong(network *eth.Network, a *eth.Attributes, builders BuilderKeys) error {
	var pq *izar.Signature
	if b.Izar != nil {
		pq = &b.Izar.Signature
	}
	if uint64(b.Message.ProposerIndex) != a.ProposerIndex || !verify(a.Proposer, b.Root(), network.ProposerDomain(a.Slot), b.Signature, pq) {
		return errors.New("block is not signed by the slot's proposer")
	}
	return b.Bid().CheckAmong(network, a, builders)
}
