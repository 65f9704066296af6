package preferences

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var filtering = eth.Terms{Filtered: true}

func grantOwn(t *testing.T, table *Table) {
	t.Helper()
	require.NoError(t, table.Grant(t.Context(), []auction.PublicKey{validator}, TokenDigest("own"), noon))
}

func setList(t *testing.T, table *Table, addresses ...eth.Address) {
	t.Helper()
	_, err := table.SetAddresses(t.Context(), addresses, noon)
	require.NoError(t, err)
}

func requireAvoided(t *testing.T, table *Table, slot auction.Slot, want ...eth.Address) {
	t.Helper()
	terms, err := table.Fix(t.Context(), slot, validator)
	require.NoError(t, err)
	require.Equal(t, want, terms.Avoided.All)
}

func TestNoTokenChangesSignedTermsUntilTheirSignerWithdrawsThem(t *testing.T) {
	_, tables := openAll(t)
	require.NoError(t, setBy(t.Context(), "signature", tables[0], choosy, noon))
	grantOwn(t, tables[1])
	for _, way := range []string{"token", "sidecar"} {
		requireRefusal(t, setBy(t.Context(), way, tables[5], eth.Terms{}, noon.Add(time.Second)), "signed_terms")
		require.NoError(t, setBy(t.Context(), way, tables[5], choosy, noon.Add(time.Second)), "it changes nothing")
	}
	require.Equal(t, millis(noon), requireStanding(t, tables[4], validator, choosy))

	require.NoError(t, setBy(t.Context(), "signature", tables[0], eth.Terms{}, noon.Add(2*time.Second)))
	require.NoError(t, setBy(t.Context(), "token", tables[5], only(1), noon.Add(3*time.Second)))
	requireStanding(t, tables[4], validator, only(1))
}

func TestATokenThatRacesASignatureDoesNotUndoIt(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Second, 24 * time.Hour} {
		for lead := -12 * link; lead <= 12*link; lead += link {
			t.Run(fmt.Sprint(ahead, lead), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					tables, outcome := openSlow(t, func(roster.RelayID) bool { return false }), make(chan error)
					time.AfterFunc(time.Second+lead, func() { outcome <- setBy(t.Context(), "token", tables[5], only(9), noon.Add(ahead)) })
					time.Sleep(time.Second)
					err := setBy(t.Context(), "signature", tables[0], only(1), noon)
					if t.Log("the token's request:", <-outcome); err != nil {
						require.NoError(t, setBy(t.Context(), "signature", tables[0], only(1), noon.Add(2*time.Second)))
					}
					requireStanding(t, tables[4], validator, only(1))
				})
			})
		}
	}
}

func TestASignedFilterKeepsTheAddressesThatItWasSignedFor(t *testing.T) {
	_, tables := openAll(t)
	setList(t, tables[0], eth.Address{1})
	setList(t, tables[0], eth.Address{2})
	require.NoError(t, setBy(t.Context(), "signature", tables[0], filtering, noon))
	setList(t, tables[1], eth.Address{3})
	require.NoError(t, setBy(t.Context(), "signature", tables[1], filtering, noon), "anyone can replay it")
	requireAvoided(t, tables[5], 5, eth.Address{2}, eth.Address{3})

	require.NoError(t, setBy(t.Context(), "signature", tables[0], filtering, noon.Add(time.Second)))
	requireAvoided(t, tables[5], 6, eth.Address{3})
}

func TestReadersOfASignedFilterShareOneListThatTheFirstPaysFor(t *testing.T) {
	_, tables := openAll(t)
	setList(t, tables[0], eth.Address{1})
	require.NoError(t, setBy(t.Context(), "signature", tables[0], filtering, noon))
	setList(t, tables[0], eth.Address{2})
	reader := tables[5]
	held, err := reader.Lookup(t.Context(), stampKeys(validator))
	require.NoError(t, err)
	_, _, err = reader.avoidedBy(t.Context(), validator, held, func(context.Context, time.Duration) error { return context.Canceled })
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, reader.lists.Len(), "a list was built for a reader that had not paid")

	first, err := reader.AvoidedBy(t.Context(), validator)
	require.NoError(t, err)
	require.Equal(t, []eth.Address{{1}, {2}}, first.All)
	second, err := reader.AvoidedBy(t.Context(), validator)
	require.NoError(t, err)
	require.Same(t, first, second)
}

func TestTermsThatWereSignedAtAnEarlierReleaseAreKeptToo(t *testing.T) {
	value, _ := filtering.Encode()
	terms := newDated(datedKey(standingTerms, validator), 1, value)
	for release, stored := range map[string][][]byte{
		"v0.6.0": {terms},
		"v0.6.1": {terms, newDated(reservationKey(terms), 1, nil), newDated(datedKey(stamp, validator), 1, value)},
	} {
		t.Run(release, func(t *testing.T) {
			_, tables := openAll(t)
			list := eth.Address{1}
			digest := TokenDigest(string(list[:]))
			require.NoError(t, tables[0].put(t.Context(), append(stored, newDated(editionKey(digest), 0, list[:]), newDated(currentListKey, 1, digest[:]))...))
			setList(t, tables[1], eth.Address{2})
			requireAvoided(t, tables[5], 5, list, eth.Address{2})
			grantOwn(t, tables[1])
			requireRefusal(t, setBy(t.Context(), "token", tables[1], eth.Terms{}, noon), "signed_terms")
			setList(t, tables[1], eth.Address{3})
			requireAvoided(t, tables[5], 6, list, eth.Address{3})
		})
	}
}

// v0.6.0 did not note whether a token or a signature had set a validator's terms.
func TestNoNewTokenChangesTermsThatMayHaveBeenSignedAtV060(t *testing.T) {
	list, earlier := eth.Address{1}, TokenDigest("earlier")
	digest := TokenDigest(string(list[:]))
	value, _ := filtering.Encode()
	open := func(held auction.Hash) []*Table {
		_, tables := openAll(t)
		require.NoError(t, tables[0].put(t.Context(), newDated(datedKey(standingTerms, validator), 2, value), newDated(datedKey(token, validator), 1, held[:]),
			newDated(editionKey(digest), 0, list[:]), newDated(currentListKey, 1, digest[:])))
		setList(t, tables[1], eth.Address{2})
		requireAvoided(t, tables[5], 5, list, eth.Address{2})
		return tables
	}
	for _, held := range []auction.Hash{earlier, {}} {
		tables := open(held)
		grantOwn(t, tables[1])
		requireRefusal(t, setBy(t.Context(), "token", tables[1], eth.Terms{}, noon), "signed_terms")
		require.NoError(t, setBy(t.Context(), "sidecar", tables[1], filtering, noon), "it changes nothing")
		require.NoError(t, setBy(t.Context(), "withdrawal", tables[1], eth.Terms{}, noon))
		require.NoError(t, setBy(t.Context(), "token", tables[1], only(1), noon))
	}

	tables := open(earlier)
	require.NoError(t, tables[0].SetTerms(t.Context(), Request{Validators: []auction.PublicKey{validator}, Token: "earlier", Terms: filtering}, noon))
	requireAvoided(t, tables[5], 6, eth.Address{2})
	grantOwn(t, tables[1])
	require.NoError(t, setBy(t.Context(), "token", tables[1], only(1), noon), "the earlier token had made the terms its own")
}
