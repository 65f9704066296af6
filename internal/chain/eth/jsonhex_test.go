package eth

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Each @ stands for half a run of digits.
func FuzzLiftingChangesNothingThatIsDecoded(f *testing.F) {
	for _, items := range []string{
		`"0x", null, "0x01"`, `"0x@"`, `"0x@@"`, `"0x@@1"`, `"0x@@@@@aB", "0x@@"`, `"@@"`, `"0x@@z@@0"`, `"0x@@`, `"!"`, `"!00"`, `7`,
		`"0x@@\u00300@@@"`, `"\u0030x@@@"`, `], "skipped": ["0x@@"], "b": ["!"`, `], "x\"": ["\\", "\\\"0x@@"], "b": ["0x@@"`,
	} {
		f.Add(`{"a": [` + items + `]}`)
	}
	f.Fuzz(func(t *testing.T, outline string) {
		text := strings.Replace(outline, "@", strings.Repeat("0123456789abcdeF", runDigits/32), 16)
		var want struct {
			A []hexBytes `json:"a"`
			B []hexBytes `json:"b"`
		}
		wantErr := json.Unmarshal([]byte(text), &want)
		for _, slowly := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.OneByteReader, iotest.DataErrReader} {
			var got []hexBytes
			lifter := newHexLifter(slowly(strings.NewReader(text)))
			err := json.UnmarshalRead(lifter, new(struct {
				A []blobHex `json:"a"`
				B []blobHex `json:"b"`
			}), json.WithUnmarshalers(onHex[blobHex](lifter, func(runs submission.Rope) {
				require.Len(t, runs, (runs.Size()+payload.RunBytes-1)/payload.RunBytes)
				got = append(got, bytes.Clone(lifter.join(runs)))
			})))
			lifter.release()
			if require.Equal(t, wantErr == nil, err == nil, "%.200v, %.200v", wantErr, err); err == nil {
				require.ElementsMatch(t, digests(append(want.A, want.B...)), digests(got))
			}
		}
	})
}

func digests(items []hexBytes) (names []string) {
	for _, item := range items {
		names = append(names, payload.NewPiece(item).Name.String())
	}
	return names
}

func TestOnlyHexDigitsAreLifted(t *testing.T) {
	for c := range 256 {
		text := []byte(`"0x` + strings.Repeat("0", runDigits) + `"`)
		text[100] = byte(c)
		lifter := newHexLifter(bytes.NewReader(text))
		err := json.UnmarshalRead(lifter, new(blobHex), json.WithUnmarshalers(onHex[blobHex](lifter, func(submission.Rope) {})))
		lifter.release()
		assert.Equal(t, strings.IndexByte("0123456789abcdefABCDEF", byte(c)) >= 0, err == nil, "byte %#x", c)
	}
}
