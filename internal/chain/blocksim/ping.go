package blocksim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

func emptyCall(fork eth.Fork) body {
	return textBody(fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[]}`, fork.ValidationMethod()))
}

// Ping checks that a node knows a fork's method, and objects to a call with no block.
func Ping(ctx context.Context, address string, fork eth.Fork) error {
	return ping(ctx, address, fork, Upgrade{})
}

func ping(ctx context.Context, address string, fork eth.Fork, upgrade Upgrade) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node := New(slog.Default(), address)
	defer node.http.CloseIdleConnections()
	err := node.call(ctx, address, emptyCall(fork))
	switch objection, objected := errors.AsType[*rpcError](err); {
	case err == nil:
		return errors.New("it passed a call with no block in it")
	case objected && objection.Code == invalidParams:
		return node.checkUpgrade(ctx, 0, fork, upgrade)
	case objected && objection.Code == methodNotFound:
		return fmt.Errorf("%w (%s)", lacksMethod(fork), objection.Message)
	case objected:
		return errors.New(objection.Message)
	}
	return err
}
