package config

import (
	"bytes"
	"encoding/hex"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Key32 is a 32-byte key, written in hex.
type Key32 [32]byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key32) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (k Key32) MarshalText() ([]byte, error) { return encodeHex(k[:]), nil }

// PublicKey is a BLS public key, written in hex. It converts to auction.PublicKey.
type PublicKey auction.PublicKey

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return encodeHex(k[:]), nil }

// decodeHex never quotes the text in its error, as it may be a secret.
func decodeHex(dst, text []byte) error {
	decoded, err := hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte("0x")))
	if err != nil || len(decoded) != len(dst) {
		return fmt.Errorf("not a key: write 0x and %d hex digits, in quotes", 2*len(dst))
	}
	copy(dst, decoded)
	return nil
}

func encodeHex(b []byte) []byte { return hex.AppendEncode([]byte("0x"), b) }
