package blocksim

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Succeeded reports whether some node's chain has a block, and a transaction went through in it.
// Nodes keep receipts long after they have stopped running blocks on that parent.
func (s *Simulator) Succeeded(ctx context.Context, transaction, block auction.Hash) bool {
	call := textBody(fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"eth_getTransactionReceipt","params":["%s"]}`, transaction))
	return slices.ContainsFunc(s.urls, func(address string) bool {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		var receipt struct {
			BlockHash common.Hash
			Status    hexutil.Uint64
		}
		result, err := s.ask(ctx, address, call)
		return err == nil && json.Unmarshal(result, &receipt) == nil && auction.Hash(receipt.BlockHash) == block && receipt.Status == 1
	})
}
