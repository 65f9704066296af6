package eth_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func BenchmarkValidate(b *testing.B) {
	for _, c := range []struct {
		name                    string
		fork                    eth.Fork
		transactionBytes, blobs int
		seenBefore              bool
		transactions            int // if not of 1 KB each
	}{
		{"250KB+9blobs/new/electra", eth.Electra, 250_000, 9, false, 0},
		{"250KB+9blobs/new", eth.Fulu, 250_000, 9, false, 0},
		{"250KB+1blob/new", eth.Fulu, 250_000, 1, false, 0},
		{"250KB+9blobs/seen", eth.Fulu, 250_000, 9, true, 0},
		{"1.5MB/new", eth.Fulu, 1_500_000, 0, false, 0},
		{"1.5MB/seen", eth.Fulu, 1_500_000, 0, true, 0},
		{"2000small/new", eth.Fulu, 300_000, 0, false, 2000},
		{"2000small/seen", eth.Fulu, 300_000, 0, true, 2000},
		{"10MB/new", eth.Fulu, 10_000_000, 0, false, 0},
		{"10MB/seen", eth.Fulu, 10_000_000, 0, true, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			f := newFixture(c.fork, c.transactionBytes, c.blobs)
			if c.transactions > 0 {
				f.body.Transactions = ethtest.Transactions(1, c.transactions, c.transactionBytes/c.transactions)
			}
			s := f.submit()
			f.accept(b, s)
			b.ReportAllocs()
			for b.Loop() {
				if !c.seenBefore {
					f.validator.Forget(s.Trace.Slot + 1)
				}
				_, err := f.validate(s)
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkSteps(b *testing.B) {
	f := newFixture(eth.Fulu, 250_000, 9)
	s := f.submit()
	ssz, text, digest := s.SSZ(), s.JSON(), f.body.Digest()
	bid, served := f.accept(b, s)
	signed := f.signBlock(b, served).SSZ()
	block, err := eth.ParseBlindedBlock(f.network, signed, true)
	require.NoError(b, err)
	registrations := registrations(f.network, 64)

	for _, step := range []struct {
		name string
		run  func()
	}{
		{"TraceFromPrefix", func() { _, _ = eth.TraceFromPrefix(ssz) }},
		{"TraceFromJSON", func() { _, _ = eth.TraceFromJSON(text) }},
		{"VerifyTrace", func() { _ = s.Trace.Verify(f.network) }},
		{"SplitSSZ", func() { _, _ = eth.SplitSSZ(f.fork, ssz) }},
		{"SplitJSON", func() { _, _ = eth.SplitJSON(f.fork, text) }},
		{"SplitJSON/library", func() {
			_ = json.Unmarshal(text, new(submitBlockRequest[deneb.ExecutionPayload, electra.ExecutionRequests]))
		}},
		{"JoinSSZ", func() { s.SSZ() }},
		{"JoinJSON", func() { s.JSON() }},
		{"Learn", func() { f.validator.Learn(bid.Key.Slot, eth.BlobNames(bid)...) }},
		{"SignBid", func() { _, _ = eth.SignBid(f.network, ethtest.Relay(), bid) }},
		{"ParseBlindedBlock", func() { _, _ = eth.ParseBlindedBlock(f.network, signed, true) }},
		{"BlockContents", func() { _, _ = eth.BlockContents(f.fork, block, s.Payload) }},
		{"PayloadReplyJSON", func() { _, _ = eth.PayloadReply(f.fork, s.Payload, false) }},
		{"Verify64Registrations", func() { eth.VerifyRegistrations(f.network, registrations) }},
		{"ethtest/Transactions250KB", func() { ethtest.Transactions(1, 250, 1000) }},
		{"ethtest/NewBlob", func() { ethtest.NewBlob(f.fork, 1) }},
		{"ethtest/Digest", func() { f.body.Digest() }},
		{"CheckPayment", func() { _ = f.network.CheckPayment(f.fork, s.Payload) }},
		{"ethtest/Sign", func() { f.bid.Sign(digest) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}

// BenchmarkOsprey has the steps that an entry relay takes for a half-full Gloas block, without its blobs' proofs.
func BenchmarkOsprey(b *testing.B) {
	f := newFixture(eth.Gloas, 1000, 6)
	f.body.Transactions, f.bid = ethtest.Transactions(1, 1000, 500), f.bid.WithList(0, 1000)
	s := f.submit()
	ssz, text, recent := s.SSZ(), s.JSON(), new(submission.RecentBlobs)
	ok := func(_ any, err error) { require.NoError(b, err) }
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"split", func() { ok(eth.SplitSSZ(f.fork, ssz)) }},
		{"ssz", func() { ok(submission.ReadSSZ(f.fork, bytes.NewReader(ssz), recent, nil, func(payload.Piece) {})) }},
		{"json", func() { ok(eth.ReadJSON(f.fork, bytes.NewReader(text), recent, func(payload.Piece) {})) }},
		{"new", func() {
			_, _, err := eth.NewValidator(f.network).Summarise(s.Trace, s.Payload, f.attributes, f.registration)
			require.NoError(b, err)
		}},
		{"seen", func() { ok(f.validate(s)) }},
		{"payment", func() { require.NoError(b, f.network.CheckPayment(f.fork, s.Payload)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for step.run(); b.Loop(); {
				step.run()
			}
		})
	}
}
