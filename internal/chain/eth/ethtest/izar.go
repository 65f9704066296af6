package ethtest

import (
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"

	library "ethereum.github.io/eth-xmss-vrf/go"
	"github.com/OffchainLabs/go-bitfield"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/izar"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A test validator's post-quantum key has few leaves, so that it is quick to make. It is public knowledge, so they may repeat.
const validatorHeight = 3

// Signing takes about 20 ms, and every scripted node asks for the same.
var (
	pqKeys       = lru.NewCache[auction.PublicKey, auction.PublicKey](1 << 14)
	pqSignatures = lru.NewCache[auction.Hash, izar.Signature](256)
)

func withPQKey(of *eth.SecretKey, use func(*library.XmssSecretKey)) {
	key := must(library.XmssSecretKeyFromSeed(sha256.Sum256([]byte(of.Hex())), validatorHeight))
	defer key.Close()
	use(key)
}

// KeyIn returns the public key that the holder of a test key has in a fork.
func KeyIn(fork eth.Fork, key *eth.SecretKey) auction.PublicKey {
	if fork < eth.Izar {
		return key.Public()
	}
	public, known := pqKeys.Get(key.Public())
	if !known {
		withPQKey(key, func(pq *library.XmssSecretKey) { public = eth.PQKey(xmss.PublicKey(must(pq.PublicKey()))) })
		pqKeys.Add(key.Public(), public)
	}
	return public
}

// SigningRoot is the spec's compute_signing_root, without Izar's padding.
func SigningRoot(root auction.Hash, domain eth.Domain) auction.Hash {
	return must((&phase0.SigningData{ObjectRoot: phase0.Root(root), Domain: phase0.Domain(domain)}).HashTreeRoot())
}

func padded(signingRoot auction.Hash) (message library.XmssMessage) {
	copy(message[:], signingRoot[:])
	return message
}

func signPQ(key *eth.SecretKey, root auction.Hash, domain eth.Domain) izar.Signature {
	signed, public := SigningRoot(root, domain), key.Public()
	name := sha256.Sum256(slices.Concat(public[:], signed[:]))
	signature, known := pqSignatures.Get(name)
	if !known {
		withPQKey(key, func(pq *library.XmssSecretKey) {
			signature = izar.Signature(must(pq.Sign(padded(signed), uint32(signed[0])%(1<<validatorHeight))))
		})
		pqSignatures.Add(name, signature)
	}
	return signature
}

// verify checks the post-quantum signature if there is one, by the library alone.
func verify(key auction.PublicKey, root auction.Hash, domain eth.Domain, bls phase0.BLSSignature, pq *izar.Signature) bool {
	if pq == nil {
		return eth.VerifyOnce(key, root, domain, eth.Signature(bls))
	}
	return library.XmssVerify(library.XmssPublicKey(key[izar.KeyPrefix:]), padded(SigningRoot(root, domain)), library.XmssSignature(*pq)) == nil
}

// countingSigner stands in for a relay's leases, in one process.
type countingSigner struct {
	key  *library.XmssSecretKey
	used atomic.Uint32
}

// pqBuilder lasts as long as the process.
var pqBuilder = sync.OnceValue(func() *countingSigner {
	return &countingSigner{key: must(library.XmssSecretKeyFromSeed(library.Seed(Hash("test post-quantum builder", 0)), 10))}
})

// OnChainBuilderIn returns OnChainBuilder with the keys that a fork needs. From Izar on it can sign 1,024 times.
func OnChainBuilderIn(fork eth.Fork) eth.OnChainBuilder {
	builder := OnChainBuilder()
	if fork >= eth.Izar {
		builder.PQ = pqBuilder()
	}
	return builder
}

func (s *countingSigner) PublicKey() xmss.PublicKey { return xmss.PublicKey(must(s.key.PublicKey())) }

func (s *countingSigner) Sign(what eth.Signing) (xmss.Signature, error) {
	return s.key.Sign(padded(what.Root), s.used.Add(1)-1)
}

// SignPQPreferences is SignPreferences from Izar on.
func SignPQPreferences(network *eth.Network, message *gloas.ProposerPreferences) *izar.SignedPreferences {
	domain := network.PreferencesDomain(auction.Slot(message.ProposalSlot))
	return &izar.SignedPreferences{Message: message, Signature: signPQ(Validator(int(message.ValidatorIndex)), must(message.HashTreeRoot()), domain)}
}

// PQAttestations returns a block's votes, with so many signatures in all. Those are noise, since no relay checks them.
func PQAttestations(slot auction.Slot, signatures int) (list []*izar.Attestation) {
	const committee = 192
	noise := random("attestations", uint64(slot))
	for ; signatures > 0; signatures -= committee {
		voters := bitfield.NewBitlist(committee)
		a := &izar.Attestation{
			Data:       &phase0.AttestationData{Slot: phase0.Slot(slot - 1), Source: new(phase0.Checkpoint), Target: new(phase0.Checkpoint)},
			Signatures: make([]izar.Signature, min(signatures, committee)), Committees: []byte{1, 0, 0, 0, 0, 0, 0, 0},
		}
		for i := range a.Signatures {
			voters.SetBitAt(uint64(i), true)
			must(noise.Read(a.Signatures[i][:]))
		}
		a.Voters, list = []byte(voters), append(list, a)
	}
	return list
}

func parseIzarBlock(encoded []byte) (BeaconBlock, error) {
	signed := new(izar.SignedBeaconBlock)
	if err := ssz.UnmarshalSSZ(signed, encoded); err != nil {
		return BeaconBlock{}, err
	}
	m := signed.Message
	return BeaconBlock{Izar: signed, SignedBeaconBlock: &gloas.SignedBeaconBlock{Message: &gloas.BeaconBlock{
		Slot: m.Slot, ProposerIndex: m.ProposerIndex, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot, Body: &gloas.BeaconBlockBody{
			Graffiti: m.Body.Graffiti, SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: m.Body.SignedExecutionPayloadBid.Message},
		},
	}}}, nil
}

func (b BeaconBlock) inIzar() *izar.SignedBeaconBlock {
	m, body := b.Message, *b.Izar.Message.Body
	body.Graffiti = m.Body.Graffiti
	return &izar.SignedBeaconBlock{Signature: b.Izar.Signature, Message: &izar.BeaconBlock{
		Slot: m.Slot, ProposerIndex: m.ProposerIndex, ParentRoot: m.ParentRoot, StateRoot: m.StateRoot, Body: &body,
	}}
}

func parseIzarEnvelope(encoded []byte) (*Envelope, error) {
	var contents envelopeContents[izar.Signed[EnvelopeMessage]]
	if err := ssz.UnmarshalSSZ(&contents, encoded); err != nil {
		return nil, err
	}
	signed := contents.Signed
	return &Envelope{
		Signed: signed, KZGProofs: contents.KZGProofs, Blobs: contents.Blobs, message: signed.Message, PQSignature: &signed.Signature,
		ownMessage: signed.Message, ownRequests: signed.Message.ExecutionRequests,
	}, nil
}
