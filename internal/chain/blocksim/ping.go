package blocksim

import (
	"context"
	"errors"
	"fmt"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Ping checks that a node knows a fork's method, and objects to a call with no block.
func Ping(ctx context.Context, address string, fork eth.Fork) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := New(address).call(ctx, address, textBody(fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[]}`, methods[fork])))
	if _, objected := errors.AsType[*auction.Refusal](err); objected {
		return nil
	} else if err == nil {
		return errors.New("it passed a call with no block in it")
	}
	return err
}
