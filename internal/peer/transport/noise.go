package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/flynn/noise"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var cipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)

// identity is what a relay brings to a handshake.
type identity struct {
	id       roster.RelayID
	key      noise.DHKey
	network  [32]byte
	versions level.Range
}

// exchange is one side of a Noise KK handshake, in which each side knows the other's static key.
type exchange struct {
	self      *identity
	peer      *peer
	id        uint16
	initiator bool
	state     *noise.HandshakeState
	// From the peer's message. Its wall clock only ranks candidates, so a wrong one locks nobody out.
	peerEpoch, peerClock uint64
	version              level.Level
	// Set once both messages have passed.
	fromInitiator, fromResponder *noise.CipherState
}

// introductionSize is that of the epoch, the clock and the range of versions. A later release may add to them.
const introductionSize = 18

func (i *identity) newExchange(p *peer, id uint16, initiator bool) (*exchange, error) {
	first, second := i.id, p.ID
	if !initiator {
		first, second = second, first
	}
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite:   cipherSuite,
		Pattern:       noise.HandshakeKK,
		Initiator:     initiator,
		Prologue:      fmt.Appendf(nil, "tollgate %d %x %d %d %d", WireVersion, i.network, first, second, id),
		StaticKeypair: i.key,
		PeerStatic:    p.Key[:],
	})
	return &exchange{self: i, peer: p, id: id, initiator: initiator, state: state}, err
}

// write returns our packet: the hello or the welcome.
func (e *exchange) write() (packet []byte, err error) {
	g := greeting{kind: packetWelcome, version: WireVersion, from: e.self.id, session: e.id}
	if e.initiator {
		g.kind = packetHello
	}
	introduction := binary.BigEndian.AppendUint64(nil, e.peer.epoch)
	introduction = binary.BigEndian.AppendUint64(introduction, uint64(time.Now().UnixNano()))
	introduction = append(introduction, byte(e.self.versions.Oldest), byte(e.self.versions.Newest))
	g.noise, e.fromInitiator, e.fromResponder, err = e.state.WriteMessage(nil, introduction)
	return g.append(nil), err
}

// read takes the peer's Noise message. After a false welcome it can still take the true one.
func (e *exchange) read(message []byte) error {
	// Noise undoes a message that fails, unless its ephemeral key is of low order.
	if size := cipherSuite.DHLen(); e.initiator && len(message) >= size {
		if _, err := cipherSuite.DH(e.self.key.Private, message[:size]); err != nil {
			return err
		}
	}
	introduction, fromInitiator, fromResponder, err := e.state.ReadMessage(nil, message)
	if err != nil {
		return err
	}
	if len(introduction) < introductionSize {
		return errors.New("malformed introduction")
	}
	theirs := level.Range{Oldest: level.Level(introduction[16]), Newest: level.Level(introduction[17])}
	version, agreed := e.self.versions.Agree(theirs)
	if !agreed {
		ours, _ := theirs.Agree(e.self.versions)
		return Mismatch{Ours: ours, Theirs: version}
	}
	e.version, e.fromInitiator, e.fromResponder = version, fromInitiator, fromResponder
	e.peerEpoch, e.peerClock = binary.BigEndian.Uint64(introduction), binary.BigEndian.Uint64(introduction[8:])
	return nil
}

// session returns the keys of a finished exchange.
func (e *exchange) session() *session {
	s := &session{id: e.id, epoch: e.peerEpoch, started: time.Now(), version: e.version}
	s.send, s.receive = datagramCipher(e.fromInitiator), datagramCipher(e.fromResponder)
	if !e.initiator {
		s.send, s.receive = s.receive, s.send
	}
	return s
}

// datagramCipher takes the key out of Noise, whose own cipher allocates a nonce for every packet.
func datagramCipher(state *noise.CipherState) cipher.AEAD {
	key := state.UnsafeKey()
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key's size is fixed
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // so is the block's
	}
	return aead
}
