package load

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration/hydrationtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/gateway/tcpbids"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

var zstdEncoder = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) // fails only for a bad option
	return encoder
})

// dehydrator knows what a builder has sent to one gateway in one slot.
type dehydrator struct {
	sync.Mutex
	hydrationtest.Sender
}

// submit sends a bid that is not streamed. If it has overtaken one whose items it names, it goes again in full.
func (b *bidding) submit(ctx context.Context, a *attempt) error {
	send := b.upload
	if a.offer.form.TCP {
		send = b.sendFrame
	}
	kept, _ := b.dehydrators.LoadOrStore(a.offer.routeTo(a.relay), &dehydrator{Sender: hydrationtest.Sender{UltraSound: a.relay%2 == 0}})
	sent, _ := kept.(*dehydrator)
	err := send(ctx, a, sent)
	if refused, ok := errors.AsType[*builder.RefusedError](err); ok && refused.Code == hydration.UnknownKey {
		return send(ctx, a, new(dehydrator))
	}
	return err
}

// encode gives use an offer's body. No later body is dehydrated until use returns.
func (o *offer) encode(sent *dehydrator, use func(parts [][]byte)) (err error) {
	bid, parts := o.signed, make([][]byte, 1)
	if o.Conduct == traffic.Corrupt {
		bid = bid.Corrupted()
	}
	if o.form.Dehydrated == 0 {
		parts, err = bid.Encode(o.Encoding)
	} else {
		pieces := bid.UnnamedPieces()
		sent.Lock()
		defer sent.Unlock()
		if o.Encoding.IsSSZ() {
			parts[0] = sent.SSZ(bid.Fork(), o.form.Dehydrated, pieces)
		} else {
			parts[0] = sent.JSON(bid.Fork(), pieces)
		}
	}
	if err != nil {
		return err
	}
	if o.form.Zstd {
		parts = [][]byte{zstdEncoder().EncodeAll(submission.Rope(parts).Bytes(), nil)}
	}
	use(parts)
	return nil
}

func (o *offer) isTrustless() bool { return o.signed.Trace.Wallet != eth.Address{} }

func (o *offer) header() http.Header {
	h := http.Header{"Content-Type": {mediaType(o.Encoding.IsSSZ())}, versionHeader: {o.signed.Fork().String()}}
	if o.Encoding.IsGzip() {
		h.Set("Content-Encoding", "gzip")
	} else if o.form.Zstd {
		h.Set("Content-Encoding", "zstd")
	}
	if o.form.Dehydrated != 0 {
		h.Set(wholebody.HydrateHeader, "true")
	}
	if o.isTrustless() {
		h.Set(wholebody.BidTypeHeader, wholebody.TrustlessFull)
	} else if o.form.Common {
		h.Set(wholebody.BidTypeHeader, wholebody.Trusted)
	}
	return h
}

func (o *offer) flags() tcpbids.Flags {
	flags := map[hydration.Version]tcpbids.Flags{hydration.V1: tcpbids.DehydratedV1, hydration.V2: tcpbids.DehydratedV2}[o.form.Dehydrated]
	if o.form.Zstd {
		flags |= tcpbids.Zstd
	}
	if o.isTrustless() {
		flags |= tcpbids.TrustlessFull
	}
	return flags
}

func (b *bidding) sendFrame(ctx context.Context, a *attempt, sent *dehydrator) error {
	var await func(context.Context) (tcpbids.Answer, error)
	send := func(parts [][]byte) {
		if tcp := b.gatewayFor(a).tcp; a.offer.Sequence == 0 {
			await = tcp.Send(a.offer.flags(), parts...)
		} else {
			await = tcp.SendNumbered(uint32(a.offer.Sequence), a.offer.flags(), parts...) //nolint:gosec // it counts one slot's bids
		}
	}
	if err := a.offer.encode(sent, send); err != nil {
		return err
	}
	answer, err := await(ctx)
	if refusal := answer.Refusal(); refusal != nil {
		refusal = asOutbid(refusal)
		return &builder.RefusedError{Code: refusal.Code, Detail: refusal.Detail}
	}
	return err
}
