package eth_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/builderapi"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

var authNetwork = ethtest.Network(eth.Gloas, time.Unix(1_700_000_000, 0), 12*time.Second)

func TestAHostHasOneSpellingInRequestAuth(t *testing.T) {
	for address, want := range map[string]string{
		"HTTPS://0xabc:pw@Relay.Test:443/eth?x=1#y": "relay.test",
		"http://127.0.0.1:9062/":                    "127.0.0.1",
		"https://[2001:DB8:0:0:1:0:0:1]:8443":       "[2001:db8::1:0:0:1]",
		"https://[::ffff:203.0.113.0]":              "[::ffff:cb00:7100]",
		"https://xn--bcher-kva.test":                "xn--bcher-kva.test",
		"https://Bücher.test":                       "xn--bcher-kva.test",
		"https://[fe80::1%25eth0]":                  "",
	} {
		require.Equal(t, want, eth.AuthHost(address), address)
		require.Equal(t, want != "", eth.RequestAuth{Data: want}.Names(address), address)
	}
}

func TestDelegatedAuthNeedsBothSignaturesForOneSlot(t *testing.T) {
	const slot, proposer = 9, 3
	dataOf := func(auth *builderapi.SignedRequestAuth) string { return string(auth.Message.Data) }
	byDelegate := func(data string) *builderapi.SignedRequestAuth {
		return ethtest.SignAuth(authNetwork, slot, ethtest.Delegate(), data)
	}
	good, key, thief := dataOf(ethtest.DelegatedAuth(authNetwork, slot, proposer, "relay.test")), ethtest.Delegate().Public().String(), ethtest.Builder(7)
	infinity := [96]byte{0xc0}
	consent := ethtest.RequestAuth(authNetwork, slot, proposer, string(infinity[:48])).Signature
	nobody := byDelegate(fmt.Sprintf("relay.test?delegate=0x%x&signature=0x%x", infinity[:48], consent[:]))
	nobody.Signature = infinity

	for name, signed := range map[string]*builderapi.SignedRequestAuth{
		"":                         byDelegate(good),
		"consent for another slot": byDelegate(dataOf(ethtest.DelegatedAuth(authNetwork, slot+1, proposer, "relay.test"))),
		"another's consent":        byDelegate(dataOf(ethtest.DelegatedAuth(authNetwork, slot, proposer+1, "relay.test"))),
		"consent that was copied":  ethtest.SignAuth(authNetwork, slot, thief, good),
		"consent to another key":   ethtest.SignAuth(authNetwork, slot, thief, strings.Replace(good, key, thief.Public().String(), 1)),
		"upper case":               byDelegate(strings.Replace(good, key[2:], strings.ToUpper(key[2:]), 1)),
		"more after it":            byDelegate(good + "\n"),
		"more before it":           byDelegate(strings.Replace(good, "?", "?ofac=1&", 1)),
		"the point at infinity":    nobody,
	} {
		auth, err := eth.ParseRequestAuth(ethtest.Encode(signed, true), true)
		require.NoError(t, err)
		require.True(t, auth.Names(ethtest.URL), name)
		require.Equal(t, name == "", auth.SignedBy(authNetwork, ethtest.Validator(proposer).Public()), name)
	}
}

func FuzzRequestAuth(f *testing.F) {
	signed := map[string]bool{}
	for _, auth := range []*builderapi.SignedRequestAuth{ethtest.RequestAuth(authNetwork, 9, 0, "[::1]"), ethtest.DelegatedAuth(authNetwork, 9, 0, "relay.test")} {
		signed[string(auth.Message.Data)] = true
		for _, isSSZ := range []bool{true, false} {
			f.Add(ethtest.Encode(auth, isSSZ), isSSZ)
			f.Add(ethtest.Encode(&builderapi.BuilderPreferencesRequest{Preferences: new(builderapi.BuilderPreferences), Auth: auth}, isSSZ), isSSZ)
		}
	}
	f.Fuzz(func(t *testing.T, body []byte, isSSZ bool) {
		auth, err := eth.ParseRequestAuth(body, isSSZ)
		if err != nil {
			_, auth, err = eth.ParseBuilderPreferences(body, isSSZ)
		}
		if err == nil && auth.SignedBy(authNetwork, ethtest.Validator(0).Public()) {
			require.True(t, signed[auth.Data] && auth.Slot == 9 && auth.Parameters() == "")
		}
	})
}

func FuzzAuthHost(f *testing.F) {
	for _, seed := range []string{ethtest.URL, "a:b@Relay.Test:1/x?y", "http://[::ffff:1.2.3.4]:80", "[0::1]"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, address string) {
		if host := eth.AuthHost(address); host != "" {
			require.Equal(t, host, eth.AuthHost(host), "a client that signs the host must be served")
		}
	})
}
