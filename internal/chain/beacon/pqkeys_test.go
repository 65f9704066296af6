package beacon

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// stateWithKeys is of a chain whose root is zero, with one root in each vector. Builder {n} has the key {n + 1}.
func stateWithKeys(builders ...byte) []byte {
	const first, fixed, last = stateHeadSize + 64, 400, 500
	state := make([]byte, last)
	binary.LittleEndian.PutUint32(state[first:], fixed)
	binary.LittleEndian.PutUint32(state[fixed-offsetSize:], last)
	for _, builder := range builders {
		entry := make([]byte, pqEntrySize)
		entry[0], entry[48] = builder, builder+1
		state = append(state, entry...)
	}
	return state
}

func TestAPQKeyIsFoundInAWholeState(t *testing.T) {
	find := func(state []byte, chain auction.Hash) (*xmss.PublicKey, error) {
		return findPQKey(bytes.NewReader(state), 1, chain, auction.PublicKey{4})
	}
	key, err := find(stateWithKeys(2, 4, 6), auction.Hash{})
	require.NoError(t, err)
	require.Equal(t, &xmss.PublicKey{5}, key)
	key, err = find(stateWithKeys(2, 6), auction.Hash{})
	require.NoError(t, err)
	require.Nil(t, key)

	_, err = find(stateWithKeys(4), auction.Hash{1})
	require.ErrorIs(t, err, errOtherChain)
	for _, broken := range [][]byte{nil, stateWithKeys()[:499], stateWithKeys(2, 4)[:600], make([]byte, 600), slices.Insert(stateWithKeys(4), 500, 0)} {
		_, err = find(broken, auction.Hash{})
		require.Error(t, err)
	}
}

func TestANodeThatListsPQKeysIsNotAskedForItsState(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/eth/v1/node/syncing", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"data":{}}`) })
	mux.HandleFunc("/eth/v1/beacon/states/head/builder_pq_registrations", func(w http.ResponseWriter, _ *http.Request) {
		const entry = `{"builder_pubkey":%q,"pq_data":%q,"slot":"7"}`
		fmt.Fprintf(w, `{"data":[`+entry+`,`+entry+`]}`, auction.PublicKey{4}, xmss.PublicKey{5}, auction.PublicKey{6}, xmss.PublicKey{7})
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	n, err := newNode(server.URL)
	require.NoError(t, err)
	found, err := n.pqRegistration(t.Context(), auction.Hash{}, auction.PublicKey{4})
	require.NoError(t, err)
	require.Equal(t, PQRegistration{Key: &xmss.PublicKey{5}}, found)
}

func FuzzFindPQKey(f *testing.F) {
	f.Add(stateWithKeys(2, 4))
	f.Fuzz(func(t *testing.T, state []byte) {
		builder := auction.PublicKey{4}
		if key, err := findPQKey(bytes.NewReader(state), 1, auction.Hash{}, builder); err == nil && key != nil {
			require.True(t, bytes.Contains(state, slices.Concat(builder[:], key[:])))
		}
	})
}
