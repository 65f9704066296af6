package eth

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// RegistrationSize is the length of a Registration in SSZ.
const RegistrationSize = 180

// Registration is a validator's signed wish for the blocks it proposes.
type Registration struct {
	FeeRecipient Address
	GasLimit     uint64
	// Timestamp is in Unix seconds.
	Timestamp uint64
	Validator auction.PublicKey
	Signature Signature
	// Wallet is no part of the message. A relay sets it where a block may pay the network, whose stake pays the proposer.
	Wallet Address
	// Terms are no part of it either. A relay sets those that are fixed for the auction.
	Terms *Terms
}

// Limits on a list of registrations.
const (
	MaxRegistrations = 100_000
	// maxRegistrationJSON leaves room for indentation and unknown fields.
	maxRegistrationJSON = 8 << 10
)

var errTooManyRegistrations = auction.Refuse(auction.TooLarge, "the batch is over the limit of %d registrations", MaxRegistrations)

// ParseRegistrations reads a list of registrations without checking signatures.
// It stops at the first entry that is malformed or past the limit.
func ParseRegistrations(body []byte, isSSZ bool) ([]Registration, error) {
	if !isSSZ {
		list, err := registrationsFromJSON(body)
		if err != nil && !errors.Is(err, errTooManyRegistrations) {
			return nil, submission.Malformed("registrations", err)
		}
		return list, err
	}
	if len(body) > MaxRegistrations*RegistrationSize {
		return nil, errTooManyRegistrations
	}
	list := make([]Registration, 0, len(body)/RegistrationSize)
	for record := range slices.Chunk(body, RegistrationSize) {
		registration, err := ParseRegistration(record)
		if err != nil {
			return nil, err
		}
		list = append(list, registration)
	}
	return list, nil
}

func registrationsFromJSON(body []byte) (list []Registration, err error) {
	// Remembering an object's names is dear, so that waits until the entry is known to be small.
	in := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true))
	if first, err := in.ReadToken(); err != nil || first.Kind() != '[' && first.Kind() != 'n' {
		return nil, errors.New("not a list")
	}
	for in.StackDepth() > 0 {
		if in.PeekKind() == ']' {
			_, _ = in.ReadToken() // it has been seen
			break
		}
		if len(list) == MaxRegistrations {
			return nil, errTooManyRegistrations
		}
		var r Registration
		text, err := in.ReadValue()
		if len(text) > maxRegistrationJSON {
			err = errors.New("too long")
		} else if err == nil {
			err = r.UnmarshalJSON(text)
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(list), err)
		}
		list = append(list, r)
	}
	if _, err := in.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, errors.New("more follows the list")
	}
	return list, nil
}

// ParseRegistration reads one registration in SSZ.
func ParseRegistration(b []byte) (Registration, error) {
	if len(b) != RegistrationSize {
		return Registration{}, auction.Refuse(auction.Malformed, "a registration has %d bytes, not %d", RegistrationSize, len(b))
	}
	return Registration{
		FeeRecipient: Address(b),
		GasLimit:     binary.LittleEndian.Uint64(b[20:]),
		Timestamp:    binary.LittleEndian.Uint64(b[28:]),
		Validator:    auction.PublicKey(b[36:]),
		Signature:    Signature(b[84:]),
	}, nil
}

// Append adds the registration to dst in SSZ. A list is its records back to back.
func (r Registration) Append(dst []byte) []byte {
	dst = append(dst, r.FeeRecipient[:]...)
	dst = binary.LittleEndian.AppendUint64(dst, r.GasLimit)
	dst = binary.LittleEndian.AppendUint64(dst, r.Timestamp)
	dst = append(dst, r.Validator[:]...)
	return append(dst, r.Signature[:]...)
}

// SSZ encodes the registration.
func (r Registration) SSZ() []byte { return r.Append(make([]byte, 0, RegistrationSize)) }

type registrationJSON struct {
	Message struct {
		FeeRecipient hexutil.Bytes `json:"fee_recipient"`
		GasLimit     *uint64       `json:"gas_limit,string"`
		Timestamp    *uint64       `json:"timestamp,string"`
		Validator    hexutil.Bytes `json:"pubkey"`
	} `json:"message"`
	Signature hexutil.Bytes `json:"signature"`
}

// MarshalJSON writes the builder API's {message, signature} form.
func (r Registration) MarshalJSON() ([]byte, error) {
	wire := registrationJSON{Signature: r.Signature[:]}
	m := &wire.Message
	m.FeeRecipient, m.GasLimit, m.Timestamp, m.Validator = r.FeeRecipient[:], &r.GasLimit, &r.Timestamp, r.Validator[:]
	return json.Marshal(&wire)
}

// UnmarshalJSON reads what MarshalJSON writes, and wants every field.
func (r *Registration) UnmarshalJSON(text []byte) error {
	var wire registrationJSON
	if err := json.Unmarshal(text, &wire); err != nil {
		return err
	}
	m := &wire.Message
	if m.GasLimit == nil || m.Timestamp == nil || len(m.FeeRecipient) != len(r.FeeRecipient) ||
		len(m.Validator) != len(r.Validator) || len(wire.Signature) != len(r.Signature) {
		return errIncomplete
	}
	*r = Registration{
		FeeRecipient: Address(m.FeeRecipient), GasLimit: *m.GasLimit, Timestamp: *m.Timestamp,
		Validator: auction.PublicKey(m.Validator), Signature: Signature(wire.Signature),
	}
	return nil
}

// root is the hash tree root of the four signed fields.
func (r Registration) root() auction.Hash {
	var feeRecipient, gasLimit, timestamp auction.Hash
	copy(feeRecipient[:], r.FeeRecipient[:])
	binary.LittleEndian.PutUint64(gasLimit[:], r.GasLimit)
	binary.LittleEndian.PutUint64(timestamp[:], r.Timestamp)
	validator := auction.Hash(merkleRoots([][]byte{r.Validator[:]}, 1))
	return hashPair(hashPair(feeRecipient, gasLimit), hashPair(timestamp, validator))
}

// Signed returns the registration with key as its validator and signer.
func (r Registration) Signed(network *Network, key *SecretKey) Registration {
	r.Validator = key.Public()
	r.Signature = key.Sign(r.root(), network.BuilderDomain())
	return r
}

// Verify checks the validator's signature.
func (r Registration) Verify(network *Network) error {
	if !Verify(r.Validator, r.root(), network.BuilderDomain(), r.Signature) {
		return auction.Refuse(auction.BadSignature, "invalid signature on the registration of %s", r.Validator)
	}
	return nil
}

// VerifyRegistrations returns what Verify would for each entry, at about half
// the cost while all are valid. It uses one core.
func VerifyRegistrations(network *Network, list []Registration) []error {
	const batchSize = 64
	verdicts := make([]error, 0, len(list))
	domain := network.BuilderDomain()
	for chunk := range slices.Chunk(list, batchSize) {
		batch := bls.NewBatch()
		for _, r := range chunk {
			batch.Add(r.Validator, r.root(), domain, r.Signature)
		}
		allValid := batch.AllValid()
		for _, r := range chunk {
			var verdict error
			if !allValid {
				verdict = r.Verify(network)
			}
			verdicts = append(verdicts, verdict)
		}
	}
	return verdicts
}
