package roster

import (
	"fmt"
	"strconv"
)

// Fingerprint tells rosters apart, even two with the same version. Zero means none.
type Fingerprint uint64

func (f Fingerprint) String() string { return fmt.Sprintf("%016x", uint64(f)) }

// MarshalText implements encoding.TextMarshaler.
func (f Fingerprint) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("%q is not a roster's fingerprint: write 16 hex digits, in quotes", text)
	}
	*f = Fingerprint(value)
	return nil
}
