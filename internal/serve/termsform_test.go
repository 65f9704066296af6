package serve

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func withPreferences(text string) http.Header {
	header := http.Header{"X-Api-Key": {"key"}}
	if text != "" {
		header.Set(preferencesHeader, text)
	}
	return header
}

func TestTermsAreReadInHelixsForms(t *testing.T) {
	for _, c := range []struct {
		header, query string
		terms         eth.Terms
		trusted       []string
	}{
		{`{"filtering":"regional","trusted_builders":["a"],"header_delay":true}`, "", eth.Terms{Filtered: true}, []string{"a"}},
		{`{"censoring":true,"disable_optimistic":true,"trusted_builders":null}`, "", eth.Terms{Filtered: true, SimulatedOnly: true}, nil},
		{`{"filtering":"regional","disable_optimistic":true}`, "censoring=false", eth.Terms{SimulatedOnly: true}, nil},
		{`{"trusted_builders":["a"]}`, "trusted_builders=b,c&trusted_builders=d", eth.Terms{}, []string{"b", "c", "d"}},
		{`{"trusted_builders":[]}`, "", eth.Terms{}, nil},
		{"", "filtering=ofac&headerDelay=800", eth.Terms{Filtered: true}, nil},
		{"", "filtering=global", eth.Terms{}, nil},
		{"", "trusted_builders=", eth.Terms{}, nil},
	} {
		request, asked, err := termsIn(withPreferences(c.header), c.query)
		require.NoError(t, err, c)
		require.True(t, asked, c)
		require.Equal(t, c.terms, request.Terms, c)
		require.ElementsMatch(t, c.trusted, request.Trusted, c)
		require.Equal(t, "key", request.Token)
	}
}

func TestARequestThatNamesNoTermLoosensNone(t *testing.T) {
	_, asked, err := termsIn(withPreferences(`{"header_delay":false}`), "headerDelay=800&token=t")
	require.NoError(t, err)
	require.False(t, asked)
}

func TestTermsThatAreGarbledOrHaveNoTokenAreRefused(t *testing.T) {
	for _, c := range [][2]string{
		{`{"trusted_bilders":["a"]}`, ""}, {`{"filtering":true}`, ""}, {`{`, ""},
		{"", "filtering=true"}, {"", "disable_optimistic=yes"}, {"", "filtering=regional;token=t"},
	} {
		_, _, err := termsIn(withPreferences(c[0]), c[1])
		require.ErrorContains(t, err, "invalid", c)
	}
	_, _, err := termsIn(nil, "filtering=global")
	require.ErrorIs(t, err, errNoToken)
}

func TestAMisspeltTermIsRefusedByName(t *testing.T) {
	for _, c := range [][2]string{
		{"", "trusted_builder=a&filtering=regional"}, {"", "trusted_builder=a"}, {`{"filtering":"regional"}`, "trusted_builder=a"}, {`{"trusted_builder":["a"]}`, ""},
	} {
		_, asked, err := termsIn(withPreferences(c[0]), c[1])
		require.True(t, asked, c)
		require.ErrorContains(t, err, `"trusted_builder"`, c)
	}
	_, asked, err := termsIn(nil, "pool=a")
	require.NoError(t, err, "with no token, a query is not about terms")
	require.False(t, asked)
}

func FuzzTermsIn(f *testing.F) {
	f.Add(`{"filtering":"regional","trusted_builders":["a"]}`, "censoring=1&trusted_builders=a,b&token=t")
	f.Fuzz(func(t *testing.T, header, query string) {
		request, asked, err := termsIn(http.Header{preferencesHeader: {header}}, query)
		if err != nil {
			require.ErrorAs(t, err, new(*auction.Refusal))
		} else {
			require.Equal(t, asked, request.Token != "")
		}
	})
}
