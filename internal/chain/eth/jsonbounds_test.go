package eth_test

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestALongStringInASmallFieldIsRefusedWithoutBeingCopied(t *testing.T) {
	valid, long := newFixture(eth.Fulu, 1000, 0).submit().JSON(), strings.Repeat("\x7f", 35<<20)
	for _, field := range []string{"slot", "block_number", "timestamp", "signature"} {
		name := `"` + field + `":"`
		body := bytes.Replace(valid, []byte(name), []byte(name+long), 1)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _ = eth.TraceFromJSON(body) // which reads only some of the fields
		_, err := eth.SplitJSON(eth.Fulu, body)
		runtime.ReadMemStats(&after)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(long)), field)
		requireRefusal(t, err, auction.Malformed, "1 MiB")
	}
}

func TestSmallFieldsAreBoundedWhateverTheirShape(t *testing.T) {
	valid := newFixture(eth.Fulu, 1000, 0).submit().JSON()
	list := `"x":[` + strings.Repeat(`"`+strings.Repeat("z", 1000)+`",`, 100) + `0],`
	for _, field := range []string{`"slot":`, `"timestamp":`} {
		_, err := eth.SplitJSON(eth.Fulu, bytes.Replace(valid, []byte(field), []byte(list+field), 1))
		requireRefusal(t, err, auction.Malformed, "64 KiB")
	}
}

func TestWhatIsNotBulkIsBoundedWhereverItStands(t *testing.T) {
	const size = 35 << 20
	valid, number := newFixture(eth.Fulu, 1000, 0).submit().JSON(), strings.Repeat("9", size)
	members := new(strings.Builder)
	for members.Len() < size {
		fmt.Fprintf(members, `"%d%s":0,`, members.Len(), number[:1<<19])
	}
	for shape, filler := range map[string]string{"number": `"x":` + number + ",", "members": members.String()} {
		for _, field := range []string{`"slot":`, `"timestamp":`, `"deposits":`, `"commitments":`, `"blobs_bundle":`} {
			body := bytes.Replace(valid, []byte(field), []byte(filler+field), 1)
			from := bytes.NewReader(body)
			_, err := eth.ReadJSON(eth.Fulu, from, nil, nil)
			assert.Less(t, len(body)-from.Len(), 10<<20, "%s before %s", shape, field)
			requireRefusal(t, err, auction.TooLarge, "8 MiB")
		}
	}
}

func TestAsManyDepositsAsABlockMayHaveFitInIndentedJSON(t *testing.T) {
	valid := newFixture(eth.Fulu, 1000, 0).submit().JSON()
	_, rest, _ := bytes.Cut(valid, []byte(`"deposits":[`))
	deposit := rest[:bytes.IndexByte(rest, '}')+1]
	text := jsontext.Value(bytes.Replace(valid, deposit, bytes.Join(slices.Repeat([][]byte{deposit}, 8192), []byte(",")), 1))
	require.NoError(t, text.Indent(jsontext.WithIndent("    ")))
	_, err := eth.SplitJSON(eth.Fulu, text)
	require.NoError(t, err)
}
