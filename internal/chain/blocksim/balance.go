package blocksim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Balance returns what an account had after a block, in wei. Nodes keep the states of at least their last 128 blocks.
func (s *Simulator) Balance(ctx context.Context, of eth.Address, block auction.Hash) (_ *big.Int, failed error) {
	call := textBody(fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"eth_getBalance","params":["%s",{"blockHash":"%s"}]}`, of, block))
	for _, address := range s.urls {
		var wei hexutil.Big
		ctx, cancel := context.WithTimeout(ctx, timeout)
		result, err := s.ask(ctx, address, call)
		if cancel(); err == nil {
			err = json.Unmarshal(result, &wei)
		}
		if err == nil {
			return wei.ToInt(), nil
		}
		failed = errors.Join(failed, err)
	}
	return nil, fmt.Errorf("no simulator gives the wallet's balance: %w", failed)
}
