package blocksim

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestOnlyASuccessInTheVeryBlockShowsAPayment(t *testing.T) {
	payment, block := auction.Hash{1}, auction.Hash{2}
	for answer, paid := range map[string]bool{
		fmt.Sprintf(`"result":{"blockHash":"%s","status":"0x1"}`, block):           true,
		fmt.Sprintf(`"result":{"blockHash":"%s","status":"0x0"}`, block):           false,
		fmt.Sprintf(`"result":{"blockHash":"%s","status":"0x1"}`, auction.Hash{3}): false,
		`"result":null`: false,
		`"error":{"code":-32601,"message":"Method not found"}`: false,
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			call, _ := io.ReadAll(r.Body)
			assert.Contains(t, string(call), fmt.Sprintf(`"eth_getTransactionReceipt","params":["%s"]`, payment))
			fmt.Fprintf(w, `{"jsonrpc":"2.0",%s}`, answer)
		}))
		t.Cleanup(node.Close)
		require.Equal(t, paid, New(slog.New(slog.DiscardHandler), node.URL).Succeeded(t.Context(), payment, block), answer)
	}
}
