package stream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRevocation(f *testing.F) {
	f.Add(make([]byte, statementSize))
	f.Add(make([]byte, MaxRevocationSize))
	f.Fuzz(func(t *testing.T, body []byte) {
		if r, err := ParseRevocation(body); err == nil {
			require.Equal(t, body, r.Bytes())
		}
	})
}
