package eth

import (
	"encoding/hex"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// ParsePublicKey reads 0x and 48 bytes of hex.
func ParsePublicKey(text string) (key auction.PublicKey, err error) {
	err = parseHex(key[:], text, "public key")
	return key, err
}

// ParseValidatorKey also reads the 40 bytes of a post-quantum key, and pads them as PQKey does.
func ParseValidatorKey(text string) (auction.PublicKey, error) {
	if key := (xmss.PublicKey{}); parseHex(key[:], text, "") == nil {
		return PQKey(key), nil
	}
	return ParsePublicKey(text)
}

// ParseHash reads 0x and 32 bytes of hex.
func ParseHash(text string) (hash auction.Hash, err error) {
	err = parseHex(hash[:], text, "hash")
	return hash, err
}

func parseHex(dst []byte, text, what string) error {
	digits, prefixed := strings.CutPrefix(text, "0x")
	raw, err := hex.DecodeString(digits)
	if !prefixed || err != nil || len(raw) != len(dst) {
		return auction.Refuse(auction.Malformed, "invalid %s: want 0x and %d bytes of hex", what, len(dst))
	}
	copy(dst, raw)
	return nil
}
