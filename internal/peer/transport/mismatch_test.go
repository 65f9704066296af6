package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// The peer is a relay of the last release that still has a session with this one's last run.
func TestAPeerThatIgnoresHellosIsMadeToShowItsVersion(t *testing.T) {
	old, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer old.Close()
	upgraded, err := Listen(Config{PrivateKey: GenerateKey(), Listen: "127.0.0.1:0", Peers: []Peer{
		{ID: 1, Address: old.LocalAddr().String(), Key: PublicKey(GenerateKey())},
	}})
	require.NoError(t, err)
	go upgraded.Run(t.Context()) //nolint:errcheck // it ends with the test
	upgraded.Send(1, Protocol, []byte("anybody there?"))

	require.NoError(t, old.SetReadDeadline(time.Now().Add(attemptLifetime)))
	for packet, sealed := make([]byte, BasePacketSize), false; !sealed; {
		n, _, err := old.ReadFromUDP(packet)
		require.NoError(t, err)
		_, sealed = parseHeader(packet[:n])
	}
	_, err = old.WriteToUDPAddrPort(greeting{kind: packetHello, version: WireVersion - 1, from: 1}.append(nil), upgraded.Addr())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return upgraded.Mismatches()[1].Theirs == WireVersion-1 }, time.Minute, time.Millisecond)
}

func TestAFailedHelloCountsOnlyWhileThePeerIsNotHeard(t *testing.T) {
	b := newBench(t)
	forged := greeting{kind: packetHello, version: WireVersion, from: 0}
	b.bob.answerGreeting(forged)
	require.Equal(t, map[roster.RelayID]Mismatch{0: {}}, b.bob.Mismatches())

	_, s := b.greet(1)
	require.True(t, b.bob.receivePacket(b.say(s, "it is me"), time.Now()))
	b.bob.answerGreeting(forged)
	require.Empty(t, b.bob.Mismatches())
}

func TestAHandshakeAgreesOnTheHighestVersionThatBothKnow(t *testing.T) {
	b := newBench(t)
	b.alice.self.versions, b.bob.self.versions = level.Range{Oldest: 6, Newest: 8}, level.Range{Oldest: 7, Newest: 9}
	_, s := b.greet(1)
	require.True(t, b.deliver(b.say(s, "it is me")))
	require.EqualValues(t, 8, s.version)
	require.Equal(t, map[level.Level]int{8: 1}, b.bob.Versions())
}

func TestRangesThatDoNotMeetAreNamed(t *testing.T) {
	for theirs, want := range map[level.Range]Mismatch{{Oldest: 6, Newest: 7}: {Ours: 8, Theirs: 7}, {Oldest: 11, Newest: 12}: {Ours: 9, Theirs: 11}} {
		b := newBench(t)
		b.alice.self.versions, b.bob.self.versions = theirs, level.Range{Oldest: 8, Newest: 9}
		a := &attempt{}
		b.alice.composeHello(b.alice.peer(1), a)
		hello, _ := parseGreeting(a.hello)
		require.False(t, b.bob.answerGreeting(hello))
		require.Equal(t, want, b.bob.Mismatches()[0])
	}
}
