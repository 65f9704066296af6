package config

import (
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

const longestLead = 12 * time.Second

// Lead is a time before a slot's start. The zero value is none, and cannot be written.
type Lead struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Lead) UnmarshalText(text []byte) error {
	var parsed tomlfile.Duration
	if err := parsed.UnmarshalText(text); err != nil {
		return err
	}
	if d := parsed.Duration; d <= 0 || d > longestLead || d%time.Millisecond != 0 {
		return fmt.Errorf("%q is not a time before the slot: give whole milliseconds, from 1ms to %v", text, longestLead)
	}
	l.Duration = parsed.Duration
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (l Lead) MarshalText() ([]byte, error) { return []byte(l.String()), nil }
