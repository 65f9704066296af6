package traffic

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	traceHeader = "slot,time_ms,builder,relay,parent,value,items\n"
	goodTrace   = "# two slots\n" + traceHeader +
		"900,-10.5,alice,r0-1 2,head,7,a:300 b:50 x:blob\n" +
		"900,-20,bob,0,2,9,b:50 y:blob x:blob\n\n" +
		"902,0,alice,0,,1,c:200\n"
)

func TestTraceAsPeopleSaveIt(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(goodTrace)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":            goodTrace,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(goodTrace, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(goodTrace, "\n", "\r"),
		"odd comments":     "#\n# 5\" of; rain\n" + goodTrace,
		"UTF-16":           utf16,
		"semicolons":       strings.ReplaceAll(goodTrace, ",", ";"),
		"tabs":             strings.ReplaceAll(goodTrace, ",", "\t"),
		"spaces":           strings.ReplaceAll(goodTrace, ",", " , "),
		"empty cells":      goodTrace + ",,,,,,\n",
		"no final newline": strings.TrimSpace(goodTrace),
	} {
		t.Run(name, func(t *testing.T) {
			s := Kestrel()
			s.Trace, s.WholeBodyShare = filepath.Join(t.TempDir(), "bids.csv"), 0
			require.NoError(t, os.WriteFile(s.Trace, []byte(text), 0o600))
			source, err := NewSource(s, testRelays(2, 2), 1, 5)
			require.NoError(t, err)
			require.Equal(t, []Bid{
				{Due: -20 * time.Millisecond, Builder: 1, Relays: []int{0}, Parent: 2, Value: auction.Wei(9), Txs: []Tx{{1, MinTxBytes}}, Blobs: []int{1, 0}},
				{Due: -10500 * time.Microsecond, Relays: []int{1, 2}, Value: auction.Wei(7), Txs: []Tx{{0, 300}, {1, MinTxBytes}}, Blobs: []int{0}},
			}, source.Bids(5))
			require.Empty(t, source.Bids(6))
			require.Len(t, source.Bids(7), 1)
		})
	}
}

func TestBadTraceNamesTheLine(t *testing.T) {
	s := Kestrel()
	s.Builders = 1
	const first = traceHeader + "1,0,a,0,head,1,t:200\n"
	for text, want := range map[string]string{
		traceHeader:                       "no bids",
		"slot,time_ms\n":                  `line 1: the header lacks the column "builder"`,
		"value," + traceHeader:            `line 1: the header has the column "value" twice`,
		first + "#N/A,0,a,0,head,1,t:200": `line 3: "#N/A" is not a value`,
		first + "1,0,a\n":                 "line 3: it has 3 fields",
		first + "x,0,a,0,head,1,t:200":    `line 3: slot "x"`,
		first + "1,NaN,a,0,head,1,t:200":  `line 3: time_ms "NaN"`,
		first + "1,0,b,0,head,1,t:200":    `line 3: builder "b"`,
		first + "1,0,a,9,head,1,t:200":    `line 3: there is no relay "9"`,
		first + "1,0,a,0,0,1,t:200":       `line 3: parent "0"`,
		first + "1,0,a,0,head,1E+17,t:20": `line 3: value "1E+17"`,
		first + "1,0,a,0,head,1,t:300":    `line 3: item "t:300": it had 200 bytes`,
		first + "1,0,a,0,head,1,b:blob":   "line 3: the bid has 0 transactions",
		first + `1,0,a"b,0,head,1,t:200`:  "line 3",
	} {
		_, err := parseTrace(strings.NewReader(text), s, testRelays(2, 2))
		require.ErrorContains(t, err, want)
	}
}

func FuzzParseTrace(f *testing.F) {
	f.Add(goodTrace)
	f.Fuzz(func(t *testing.T, text string) {
		parsed, _ := parseTrace(strings.NewReader(text), Kestrel(), testRelays(2, 2))
		for _, bids := range parsed {
			for _, bid := range bids {
				require.NotEmpty(t, bid.Txs)
				require.Less(t, bid.Relays[0], 4)
			}
		}
	})
}

func TestTraceNamesEachBidsClient(t *testing.T) {
	const rows = "Client," + traceHeader +
		"header-first,1,0,alice,0,head,1,a:200\n" + "SSZ+gzip,1,1,alice,0,head,2,a:200\n" + ",1,2,alice,0,head,3,a:200\n"
	s := Kestrel()
	s.WholeBodyShare, s.Encodings = 1, []Encoding{JSON}
	parsed, err := parseTrace(strings.NewReader(rows), s, testRelays(1, 1))
	require.NoError(t, err)
	var clients []string
	for _, bid := range parsed.startingAt(1, s, 1).Bids(1) {
		clients = append(clients, bid.Client())
	}
	require.Equal(t, []string{"header-first", "ssz+gzip", "json"}, clients)

	_, err = parseTrace(strings.NewReader(rows+"grpc,1,3,alice,0,head,4,a:200\n"), s, testRelays(1, 1))
	require.ErrorContains(t, err, `line 5: client "grpc"`)
}
