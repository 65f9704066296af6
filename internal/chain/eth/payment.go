package eth

import (
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// CheckPayment requires a block's last transaction to be a plain transfer of the
// bid's value to the proposer. Such a block either pays or is invalid, unless the
// recipient is a contract that turns the money away. Every other way to pay takes
// chain state to verify, so a block that will be simulated need not pass this.
func CheckPayment(fork Fork, p payload.Payload) error {
	b, err := submission.Sort(fork, p)
	if err != nil {
		return err
	}
	frame, err := ParseFrame(fork, b.Frame.Whole)
	if err != nil {
		return err
	}
	if flaw := paymentFlaw(frame, b.Transactions); flaw != "" {
		return auction.Refuse(auction.BadPayload, "this relay has no simulator, so the block's last transaction must transfer %s wei to %s, but it %s",
			frame.Trace.Value, frame.Trace.FeeRecipient, flaw)
	}
	return nil
}

// PaymentGas is enough for a plain transfer to any account without code. From Gloas on,
// a transfer that cannot pay for creating its recipient fails, and leaves its block valid.
func PaymentGas(fork Fork) uint64 {
	if fork >= Gloas {
		return params.TxGas + params.AccountCreationSize*params.CostPerStateByte
	}
	return params.TxGas
}

func paymentFlaw(frame *Frame, transactions []payload.Piece) string {
	var last types.Transaction
	switch {
	case len(transactions) == 0 || last.UnmarshalBinary(transactions[len(transactions)-1].Data) != nil:
		return "is missing or malformed"
	case last.To() == nil || Address(*last.To()) != frame.Trace.FeeRecipient:
		return "has another recipient"
	case last.Value().Cmp(frame.Trace.Value.Big()) < 0:
		return "transfers " + last.Value().String()
	case len(last.Data()) > 0 || last.Type() == types.SetCodeTxType:
		return "carries call data or code"
	case last.Gas() < params.TxGas || last.GasFeeCapIntCmp(frame.Execution.BaseFeePerGas.ToBig()) < 0:
		return "does not pay for its gas"
	case last.Gas() < PaymentGas(frame.Fork):
		return fmt.Sprintf("has a gas limit below %d, so it would fail if the recipient's account is new", PaymentGas(frame.Fork))
	}
	signer := types.Signer(types.HomesteadSigner{})
	if last.ChainId().Sign() > 0 {
		signer = types.LatestSignerForChainID(last.ChainId())
	}
	if _, err := signer.Sender(&last); err != nil {
		return "has no valid signature"
	}
	return ""
}
