package stream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzWhichRoot(f *testing.F) {
	f.Add(append([]byte("fulu "), make([]byte, 64)...))
	f.Add([]byte("fulu short"))
	f.Fuzz(func(t *testing.T, body []byte) {
		asked, err := ParseWhichRoot(body)
		if err == nil && asked.Roots != nil {
			require.Equal(t, string(body), string(asked.Record(1).Body))
		}
	})
}
