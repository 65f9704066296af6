package config

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// GatewayKey is a gateway's own key, with a builder's leave to use it.
type GatewayKey struct {
	Key           *eth.SecretKey
	Authorization stream.Authorization
	// FirmBids is the builder's consent that no bid of its can be cancelled.
	FirmBids bool
}

type gatewayKeyFile struct {
	Secret  string    `toml:"gateway_secret" comment:"Keep this file secret. It cannot sign bids, and 'tollgate gateway revoke' voids it."`
	Builder PublicKey `toml:"builder"`
	After   uint32    `toml:"after_revocation"`
	// Issued is in the files of earlier releases, in place of After.
	Issued    *time.Time `toml:"issued"`
	Signature signature  `toml:"signature"`
	FirmBids  bool       `toml:"firm_bids" comment:"With true, a bid that asks for cancellations is sent all the same, and cannot be withdrawn."`
}

type signature eth.Signature

func (s *signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }
func (s signature) MarshalText() ([]byte, error)     { return encodeHex(s[:]), nil }

// Create writes the key to a new file that only its owner can read.
func (k *GatewayKey) Create(path string) error {
	a := &k.Authorization
	return tomlfile.Create(path, gatewayKeyFile{k.Key.Hex(), PublicKey(a.Builder), a.After, nil, signature(a.Signature), k.FirmBids}, 0o600)
}

// LoadGatewayKey reads what Create wrote, which other users must not be able to read.
func LoadGatewayKey(path string) (*GatewayKey, error) {
	const maker = "tollgate gateway authorize"
	var file gatewayKeyFile
	f, err := readSecret(path, &file, maker)
	if err != nil {
		return nil, err
	}
	key, err := eth.ParseSecretKey(file.Secret)
	if err != nil {
		f.Problem("gateway_secret", "missing or not a BLS secret key: make the file with `%s`", maker)
		return nil, f.Err()
	}
	k := &GatewayKey{Key: key, FirmBids: file.FirmBids, Authorization: stream.Authorization{
		Builder: auction.PublicKey(file.Builder), Gateway: key.Public(), After: file.After, Signature: eth.Signature(file.Signature),
	}}
	if file.Issued != nil {
		k.Authorization.Issued = file.Issued.Unix()
	}
	f.Require(k.Authorization.IsSigned(), "signature", "is not the builder's for this key and revocation: make a new file with `%s`", maker)
	return k, f.Err()
}
