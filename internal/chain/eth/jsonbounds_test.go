package eth_test

import (
	"bytes"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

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
