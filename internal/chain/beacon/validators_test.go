package beacon

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

// taking returns a way to a node that needs a while for each key, and whose requests end with their contexts.
func taking(perKey time.Duration, to *wire) *wire {
	return overlaid(to, map[string]http.HandlerFunc{validatorsPath: func(w http.ResponseWriter, r *http.Request) {
		var request struct{ IDs []string }
		body, _ := io.ReadAll(r.Body)
		if json.Unmarshal(body, &request) == nil && wait.For(r.Context(), time.Duration(len(request.IDs))*perKey) {
			r.Body = io.NopCloser(bytes.NewReader(body))
			to.handler.ServeHTTP(w, r)
		}
	}})
}

func TestASlowNodeIsAskedForFewerKeysAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, node := startNode(t, newPlan(t, chain.Script{Validators: keysPerRequest}, 1), chain.ServerOptions{})
		client, _ := follow(t, taking(4*time.Millisecond, node))
		known, err := client.Validators(t.Context(), ethtest.ValidatorKeys(keysPerRequest+1))
		require.NoError(t, err)
		require.Equal(t, append(slices.Repeat([]bool{true}, keysPerRequest), false), known)
	})
}

func TestANodeThatNeverAnswersForKeysIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, node := startNode(t, newPlan(t, chain.Script{}, 1), chain.ServerOptions{})
		client, _ := follow(t, taking(time.Hour, node))
		for keys, takes := range map[int]time.Duration{1: requestTimeout, keysPerRequest: 3 * requestTimeout} {
			start := time.Now()
			_, err := client.Validators(t.Context(), ethtest.ValidatorKeys(keys))
			require.Error(t, err)
			require.Equal(t, takes, time.Since(start))
		}
	})
}
