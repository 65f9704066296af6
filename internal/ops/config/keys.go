package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Keys is a relay's secrets.
type Keys struct {
	// Peer is the X25519 key that proves it to other relays.
	Peer Key32 `toml:"peer_secret" comment:"Keep this file secret. Share only what 'tollgate keys' prints."`
	// Signing is the BLS key that signs its headers. Relays behind one URL share it.
	Signing string `toml:"signing_secret"`

	signer *eth.SecretKey
}

// NewKeys makes a fresh peer key to go with a signing key.
func NewKeys(signer *eth.SecretKey) *Keys {
	return &Keys{Peer: transport.GenerateKey(), Signing: signer.Hex(), signer: signer}
}

// LoadKeys reads a key file, which other users must not be able to read.
func LoadKeys(path string) (*Keys, error) {
	var k Keys
	f, err := readSecret(path, &k, "tollgate keys")
	if err != nil {
		return nil, err
	}
	f.Require(k.Peer != Key32{}, "peer_secret", "missing: make a key file with `tollgate keys`")
	k.signer, err = eth.ParseSecretKey(k.Signing)
	f.Require(err == nil, "signing_secret", "missing or not a BLS secret key: make a key file with `tollgate keys`")
	if err := f.Err(); err != nil {
		return nil, err
	}
	return &k, nil
}

func readSecret(path string, into any, maker string) (*tomlfile.File, error) {
	info, err := os.Stat(path)
	if err != nil && maker == "" {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: make it with `%s`", err, maker)
	}
	if err := checkPrivate(path, info); err != nil {
		return nil, err
	}
	f, err := tomlfile.Read(path, into)
	if _, unread := errors.AsType[*fs.PathError](err); err == nil || unread {
		return f, err
	}
	// The error may quote the file, and goes to logs and to other relays.
	parts := strings.Split(err.Error(), path)
	for i := range parts {
		parts[i] = mayBeSecret.ReplaceAllString(parts[i], "...")
	}
	return nil, errors.New(strings.Join(parts, path))
}

var mayBeSecret = regexp.MustCompile(`[A-Za-z0-9+/]{16,}`)

func checkPrivate(path string, info os.FileInfo) error {
	if info.Mode().Perm()&0o007 != 0 {
		return fmt.Errorf("%s is open to every user of this machine: run `chmod 600 %[1]s`", path)
	}
	return nil
}

// ReadSecretText reads a file that other users must not be able to read.
func ReadSecretText(path string) (string, error) {
	info, err := os.Stat(path)
	if err == nil {
		err = checkPrivate(path, info)
	}
	if err != nil {
		return "", err
	}
	text, err := os.ReadFile(path)
	return string(text), err
}

// Create writes the keys to a new file that only its owner can read.
func (k *Keys) Create(path string) error { return tomlfile.Create(path, k, 0o600) }

// SigningKey returns the key that signs headers.
func (k *Keys) SigningKey() *eth.SecretKey { return k.signer }

// Public returns the keys as the roster lists them.
func (k *Keys) Public() (peer Key32, signing PublicKey) {
	return transport.PublicKey(k.Peer), PublicKey(k.signer.Public())
}
