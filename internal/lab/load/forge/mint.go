package forge

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// mint makes a slot's transactions. A relay's request for a payload is on the
// measured path, so it writes RLP framing over an AES key stream, in place,
// rather than building transactions and encoding them.
type mint struct{ noise cipher.Block }

func newMint(key auction.Hash) *mint {
	noise, _ := aes.NewCipher(key[:16]) // fails only for a key of the wrong length
	return &mint{noise: noise}
}

// make returns unnamed transactions.
func (m *mint) make(txs []traffic.Tx) []payload.Piece {
	size := 0
	for _, tx := range txs {
		size += int(tx.Size)
	}
	free, pieces := make([]byte, size), make([]payload.Piece, len(txs))
	for i, tx := range txs {
		pieces[i].Data, free = m.write(free[:tx.Size:tx.Size], tx.ID), free[tx.Size:]
	}
	return pieces
}

// The fixed bytes of an EIP-1559 transaction, around its random ones.
const (
	dynamicFeeType = 0x02
	// Chain 1, nonce 0, tip 1, fee cap 32, gas 21,000, and the length of the recipient.
	beforeRecipient = "\x01\x80\x01\x20\x82\x52\x08\x94"
	recipientSize   = 20
	zeroValue       = 0x80
	// No access list, y parity 0, then r. It and s start with a byte that RLP cannot drop.
	beforeR       = "\xc0\x80\xa0\x01"
	beforeS       = "\xa0\x01"
	scalarRest    = 31
	signatureSize = len(beforeR) + len(beforeS) + 2*scalarRest
	// fieldsSize leaves out the call data.
	fieldsSize = len(beforeRecipient) + recipientSize + 1 + signatureSize

	// roomForLengths holds the type byte and two RLP lengths.
	roomForLengths = 1 + 4 + 4
)

// write turns a buffer into a transaction of nearly the same size. It decodes,
// but its signature belongs to nobody.
func (m *mint) write(buffer []byte, id uint32) []byte {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint32(counter[:], id)
	// Fresh memory that is read first faults twice, and the second fault interrupts every core.
	clear(buffer)
	cipher.NewCTR(m.noise, counter[:]).XORKeyStream(buffer, buffer)
	keepNoise := func(tx []byte, n int) []byte { return tx[:len(tx)+n] }

	callData := len(buffer) - fieldsSize - roomForLengths
	var scratch [4]byte
	callDataLength := ethtest.AppendLength(scratch[:0], ethtest.RLPString, callData)
	tx := ethtest.AppendLength(append(buffer[:0], dynamicFeeType), ethtest.RLPList, fieldsSize+len(callDataLength)+callData)
	tx = keepNoise(append(tx, beforeRecipient...), recipientSize)
	tx = keepNoise(append(append(tx, zeroValue), callDataLength...), callData)
	tx = keepNoise(append(tx, beforeR...), scalarRest)
	return keepNoise(append(tx, beforeS...), scalarRest)
}
