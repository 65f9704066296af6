package stream

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const examplesPath = "../../../docs/dev/stream-examples.toml"

var rewrite = flag.Bool("rewrite", false, "write the published examples anew")

// examples is a TOML document.
type examples struct{ strings.Builder }

func (e *examples) section(name, about string) { fmt.Fprintf(e, "\n# %s\n[%s]\n", about, name) }
func (e *examples) add(name string, b []byte) {
	fmt.Fprintf(e, "%s = %q\n", name, hex.EncodeToString(b))
}

func (e *examples) record(name string, r Record) { e.add(name, r.Append(nil)) }

// The stream may only gain things, so an example that changes means a client that breaks.
func TestPublishedExamplesAreWhatTheCodeSends(t *testing.T) {
	var e examples
	e.WriteString("# The builders' stream in hex, for testing a client against. stream.md describes each field.\n" +
		"# Records have their 13-byte headers, and each could be a websocket message by itself.\n")
	key := func(digit string) *bls.SecretKey {
		key, err := bls.ParseSecretKey(strings.Repeat(digit, 64))
		require.NoError(t, err)
		return key
	}
	builder, gateway, relay := key("1"), key("2"), key("3")
	e.section("keys", "The secret keys are 32 bytes of 0x11, 0x22 and 0x33.")
	for i, k := range []*bls.SecretKey{builder, gateway, relay} {
		public := k.Public()
		e.add([]string{"builder", "gateway", "relay"}[i], public[:])
	}
	e.logins(t, builder, gateway, relay)
	e.bids(t, builder)

	if *rewrite {
		require.NoError(t, os.WriteFile(examplesPath, []byte(e.String()), 0o600))
	}
	published, err := os.ReadFile(examplesPath)
	require.NoError(t, err)
	require.Equal(t, string(published), e.String(), "after adding an example, run this test with -rewrite")
}

var exampleTime = time.Unix(1_800_000_000, 0)

func filled(b byte) auction.Hash { return auction.Hash(bytes.Repeat([]byte{b}, 32)) }

func (e *examples) logins(t *testing.T, builder, gateway, relay *bls.SecretKey) {
	challenge := Challenge{Relay: relay.Public(), Nonce: filled(0x44)}
	own, delegated := challenge.Sign(builder), challenge.Sign(gateway)
	own.WatchTop = true
	delegated.Builder, delegated.EndOnNewTerms = builder.Public(), true
	delegated.Authorization = new(Authorize(builder, gateway.Public(), 7))
	for _, hello := range []Hello{own, delegated} {
		parsed, err := ParseHello(hello.Record().Body)
		require.NoError(t, err)
		require.Equal(t, hello, parsed)
		require.True(t, challenge.Accepts(parsed))
	}
	terms := Terms{Blobs: true, FirmBids: true, Forks: map[string]auction.Slot{"electra": 0, "fulu": 64}}
	require.Equal(t, terms, ParseTerms(terms.String()+" a-later-word"))

	e.section("handshake", "The hello asks for top bids. signed_bytes is what its BLS signature is of.")
	e.record("challenge", challenge.Record())
	root := challenge.root()
	signed := sha256.Sum256(slices.Concat(root[:], helloDomain[:]))
	e.add("signed_bytes", signed[:])
	e.record("hello", own.Record())
	e.record("welcome", Answer{Code: Welcome, Detail: terms.String()}.Record(0))

	e.section("gateway", "The same challenge, answered by a gateway. It was authorized after revocation 7, and revocation 9 keeps it.")
	e.record("hello", delegated.Record())
	e.add("revocation", Revoke(builder, 9, gateway.Public()).Bytes())
}

func (e *examples) bids(t *testing.T, builder *bls.SecretKey) {
	const slot = 100
	trace := eth.SignedTrace{
		Slot: slot, Parent: filled(0x55), BlockHash: filled(0x66), Proposer: auction.PublicKey{0x77}, FeeRecipient: eth.Address{0x88},
		GasLimit: 60_000_000, GasUsed: 42_000, Value: auction.Wei(1e17),
	}.Signed(&eth.Network{}, builder)
	// The execution payload's fields are all zero, but for the offsets of its three lists.
	execution := make([]byte, 528)
	for _, offsetAt := range []int{436, 504, 508} {
		order.PutUint32(execution[offsetAt:], uint32(len(execution)))
	}
	frame, err := submission.JoinFrame(eth.Fulu, trace.Encoded(), execution, 0, submission.Container(nil, nil, nil).Bytes())
	require.NoError(t, err)
	whole := submission.JoinSSZ(eth.Fulu, payload.Payload{{Data: frame}, {Data: []byte("first")}, {Data: []byte("second")}})
	pieces, err := submission.SplitSSZ(eth.Fulu, whole)
	require.NoError(t, err)
	chunk := func(pieces payload.Payload, skip auction.Hash) Record {
		var upload bytes.Buffer
		require.NoError(t, WriteUpload(&upload, pieces, func(name auction.Hash) bool { return name == skip }))
		return Record{Kind: KindChunk, ID: 1, Body: upload.Bytes()}
	}

	e.section("bid", `A bid of 0.1 ETH in slot 100, signed for mainnet, whose block is not valid. Its upload skips the transaction "first", which the relay then lacks.`)
	e.add("submission", whole)
	e.record("bid", Record{Kind: KindBid, ID: 1, Body: trace.Append(nil)})
	e.record("ask", Record{Kind: KindAsk, ID: 1, Body: []byte(eth.Fulu.String())})
	e.record("upload", chunk(pieces, pieces[1].Name))
	e.record("missing", MissingRecord(1, []int{1}))
	e.record("missing_upload", chunk(pieces[1:2], auction.Hash{}))
	e.record("saved", Answer{Code: Saved}.Record(1))
	top := TopBid{
		Time: exampleTime, Slot: slot, BlockNumber: 99, BlockHash: trace.BlockHash, Parent: trace.Parent,
		Builder: trace.Builder, FeeRecipient: trace.FeeRecipient, Value: trace.Value,
	}
	e.record("bid_with_root", Record{Kind: KindBid, ID: 1, Body: Bid{SignedTrace: trace.Append(nil), ParentRoot: filled(0xaa)}.Record().Body})
	e.record("lead", LeadRecord(112*time.Millisecond))
	e.record("standby", Record{Kind: KindBid, ID: 1, Body: Bid{SignedTrace: trace.Append(nil), Standby: true}.Record().Body})
	e.record("auction", Auction{Key: auction.Key{Slot: slot, Parent: trace.Parent, Attributes: filled(0x99)}, ParentRoot: filled(0xaa)}.Record())
	e.record("top", Record{Kind: KindTop, Body: top.Bytes()})

	e.section("other_endings", "What may come in place of that upload, or of that answer.")
	e.record("abort", Record{Kind: KindAbort, ID: 1})
	e.record("outbid", Answer{Code: auction.Outbid}.Record(1))
	e.record("refusal", Answer{Code: auction.PastSlot, Detail: "the slot is over"}.Record(1))

	e.section("blob", "A Fulu blob for slot 100, whose commitment is 48 bytes of 0x01, its proofs 6,144 of 0x02, and its data 131,072 of 0x03. shared tells another builder of it.")
	rows, err := submission.BlobRows(eth.Fulu, nil, bytes.Repeat([]byte{1}, 48), bytes.Repeat([]byte{2}, 6144), [][]byte{bytes.Repeat([]byte{3}, 131_072)})
	require.NoError(t, err)
	e.record("offer", Record{Kind: KindBlob, ID: 2, Body: BlobOffer{Slot: slot, Name: rows[0].Name}.Bytes()})
	e.record("taken", Answer{Code: Taken}.Record(2))
	e.record("shared", SharedRecord(1, []auction.Hash{rows[0].Name}))

	e.section("read_back", "The Authorization header that reads that bid back until 1800000000.")
	fmt.Fprintf(e, "authorization = %q\n", SignPermit(builder, slot, trace.BlockHash, exampleTime))
}
