package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

var planned = []Relay{{Name: "east-1", Region: "east"}}

func TestParseEndpoints(t *testing.T) {
	key := ethtest.Relay().Public()
	relays, err := ParseEndpoints("\ufeffhttp://a:1/\r\n\r\n# more\r\nhttps://"+key.String()+"@b west\r\nhttp://c west last # note", planned)
	require.NoError(t, err)
	require.Equal(t, []Relay{
		{Name: "east-1", Region: "east", URL: "http://a:1"},
		{Name: "relay-1", Region: "west", URL: "https://b", Key: key},
		{Name: "last", Region: "west", URL: "http://c"},
	}, relays)

	for text, want := range map[string]string{
		"":                            "no relays",
		"\na:1":                       "line 2: write URL",
		"http://a\rhttp://b":          "line 1: it has more than one URL",
		"http://0x12@a":               "line 1: the relay's key",
		"http://a\nhttp://b":          "line 2: the scenario has fewer relays",
		"http://a\nhttp://b x east-1": `line 2: the name "east-1" is taken`,
	} {
		_, err := ParseEndpoints(text, planned)
		require.ErrorContains(t, err, want)
	}
}

func FuzzParseEndpoints(f *testing.F) {
	f.Add("http://a:1 east one\nhttp://b west")
	f.Fuzz(func(t *testing.T, text string) {
		relays, _ := ParseEndpoints(text, planned)
		for _, relay := range relays {
			require.NotEmpty(t, relay.Region)
			require.Regexp(t, "^https?:", relay.URL)
		}
	})
}
