package transport

import (
	"crypto/rand"
	"log/slog"
	"time"

	"golang.org/x/crypto/curve25519"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Channel says which part of the relay a message is for.
type Channel uint8

// The channels. Each has one handler.
const (
	Protocol Channel = iota
	Payloads
	Repair
	Calls
	channelCount
	// These are the transport's own.
	reportChannel  = channelCount
	forwardChannel = channelCount + 1
	probeChannel   = channelCount + 2
)

// Urgency orders bulk messages: all of a more urgent one leaves before any of a less urgent one.
type Urgency uint8

// The urgencies, most urgent first.
const (
	Urgent Urgency = iota
	Normal
	Background
)

const (
	// MaxMessageSize is the size of the largest message: a whole payload, and room for what describes it.
	MaxMessageSize = 22 << 20
	// DefaultBulkBitsPerSecond is the pace of bulk messages unless Config sets one.
	DefaultBulkBitsPerSecond = 2_000_000_000
	// BidLife is how long a bid's payload is tried. Its entry relay has then given up, and it would only delay newer bids.
	BidLife = 3 * time.Second
)

// Peer is another relay, as the roster names it.
type Peer struct {
	ID      roster.RelayID
	Region  roster.Region
	Address string   // host:port; every packet for the peer goes here
	Key     [32]byte // X25519 public key
	Warm    bool     // shake hands soon after the start, even with no message to send
	First   bool     // its handshakes do not queue behind other peers'
	// RepairOnly is for a relay that has left the roster. It is heard only on the Repair channel, and forwards nothing.
	RepairOnly bool
}

// Config describes one relay's end of the transport.
type Config struct {
	Self       roster.RelayID
	Region     roster.Region
	PrivateKey [32]byte
	Listen     string   // UDP host:port
	Network    [32]byte // relays talk only if they agree on this
	Peers      []Peer   // an entry for Self is ignored
	// Versions, if set, takes the place of the release's range.
	Versions level.Range
	// BulkBitsPerSecond caps bulk traffic to all peers together. Zero means the default.
	BulkBitsPerSecond int64
	Logger            *slog.Logger // nil discards
}

// GenerateKey returns a new X25519 private key.
func GenerateKey() (private [32]byte) {
	_, _ = rand.Read(private[:]) // never fails
	return private
}

// PublicKey returns the key that the roster lists for the holder of private.
func PublicKey(private [32]byte) (public [32]byte) {
	curve25519.ScalarBaseMult(&public, &private)
	return public
}
