package history

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/big"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Time is a recorder's wall clock in Unix nanoseconds. Zero means "did not happen".
type Time int64

// Now reads the clock.
func Now() Time { return At(time.Now()) }

// At converts t, keeping the zero time zero.
func At(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixNano())
}

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Hash is a digest, written as 0x-prefixed hex. An auction.Hash converts to it.
type Hash [32]byte

func (h Hash) String() string { return auction.Hash(h).String() }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return encodeHex(h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

// PublicKey is a BLS key, written as 0x-prefixed hex. An auction.PublicKey converts to it.
type PublicKey [48]byte

func (k PublicKey) String() string { return auction.PublicKey(k).String() }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return encodeHex(k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// Value is big-endian wei, written as a decimal string. An auction.Value converts to it.
type Value [32]byte

// maxValueDigits is the length of the largest Value in decimal.
const maxValueDigits = 78

func (v Value) String() string { return auction.Value(v).String() }

// Float returns the amount, rounded.
func (v Value) Float() float64 {
	amount, _ := auction.Value(v).Big().Float64()
	return amount
}

// MarshalText implements encoding.TextMarshaler.
func (v Value) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Value) UnmarshalText(text []byte) error {
	if len(text) > maxValueDigits {
		return fmt.Errorf("value has %d digits, want at most %d", len(text), maxValueDigits)
	}
	amount, ok := new(big.Int).SetString(string(text), 10)
	if !ok || amount.Sign() < 0 || amount.BitLen() > 8*len(v) {
		return fmt.Errorf("value %q is not an unsigned 256-bit decimal", text)
	}
	amount.FillBytes(v[:])
	return nil
}

func encodeHex(raw []byte) []byte {
	return hex.AppendEncode(append(make([]byte, 0, 2+2*len(raw)), "0x"...), raw)
}

func decodeHex(dst, text []byte) error {
	digits := bytes.TrimPrefix(text, []byte("0x"))
	if len(digits) != 2*len(dst) {
		return fmt.Errorf("got %d hex digits, want %d", len(digits), 2*len(dst))
	}
	_, err := hex.Decode(dst, digits)
	return err
}
