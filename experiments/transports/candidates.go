package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/xtaci/kcp-go/v5"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

func everywhere(link shaper.Link) func(_, _ roster.Region) shaper.Link {
	return func(_, _ roster.Region) shaper.Link { return link }
}

func tollgatePipe(ctx context.Context, link shaper.Link) pipe {
	var ends [2]*transport.Transport
	var peers [2]transport.Peer
	for i := range ends {
		key := transport.GenerateKey()
		peers[i] = transport.Peer{ID: roster.RelayID(i), Region: roster.Region(i), Key: transport.PublicKey(key), Warm: true}
		ends[i] = must(transport.Listen(transport.Config{Self: peers[i].ID, Region: peers[i].Region, PrivateKey: key, Listen: "127.0.0.1:0"}))
	}
	p := pipe{arrived: make(chan struct{}, 1), shaper: shape(ctx, link, ends[0].Addr().String(), ends[1].Addr().String())}
	peers[0].Address, peers[1].Address = p.shaper.Address(0), p.shaper.Address(1)
	ends[1].Handle(transport.Payloads, func(roster.RelayID, []byte) { p.arrived <- struct{}{} })
	for _, end := range ends {
		end.SetPeers(peers[:])
		go func() { _ = end.Run(ctx) }()
	}
	p.send = func(msg []byte) { ends[0].SendUrgent(1, transport.Payloads, msg) }
	return p
}

// shapedConn makes every packet seem to come from the peer's public port, for libraries that
// answer to a packet's source.
type shapedConn struct {
	net.PacketConn
	peer net.Addr
}

func (c shapedConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	n, _, err := c.PacketConn.ReadFrom(buffer)
	return n, c.peer, err
}

func shapedPair(ctx context.Context, link shaper.Link) (sender, receiver shapedConn, p pipe) {
	a, b := must(udp.Listen("127.0.0.1:0")), must(udp.Listen("127.0.0.1:0"))
	context.AfterFunc(ctx, func() { _, _ = a.Close(), b.Close() })
	p = pipe{arrived: make(chan struct{}, 1), shaper: shape(ctx, link, a.LocalAddr().String(), b.LocalAddr().String())}
	public := func(id roster.RelayID) net.Addr { return must(net.ResolveUDPAddr("udp", p.shaper.Address(id))) }
	return shapedConn{a, public(1)}, shapedConn{b, public(0)}, p
}

func (p pipe) drain(stream io.Reader) {
	for buffer := make([]byte, *size); ; p.arrived <- struct{}{} {
		if _, err := io.ReadFull(stream, buffer); err != nil {
			return
		}
	}
}

// quicPipe uses one long-lived stream, with flow control too wide to matter.
func quicPipe(ctx context.Context, link shaper.Link) pipe {
	sender, receiver, p := shapedPair(ctx, link)
	const window = 32 << 20
	config := &quic.Config{
		InitialStreamReceiveWindow: window, MaxStreamReceiveWindow: window,
		InitialConnectionReceiveWindow: window, MaxConnectionReceiveWindow: window, InitialPacketSize: 1452,
	}
	secrets := selfSigned()
	listener := must(quic.Listen(receiver, secrets, config))
	stream := must(must(quic.Dial(ctx, sender, sender.peer, secrets, config)).OpenUniStream())
	go func() { p.drain(must(must(listener.Accept(ctx)).AcceptUniStream(ctx))) }()
	p.send = func(msg []byte) { _, _ = stream.Write(msg) }
	return p
}

func selfSigned() *tls.Config {
	key := ed25519.NewKeyFromSeed([]byte(rand.Text() + rand.Text())[:ed25519.SeedSize])
	template := &x509.Certificate{DNSNames: []string{"relay"}, NotAfter: time.Now().Add(time.Hour)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	roots := x509.NewCertPool()
	roots.AddCert(must(x509.ParseCertificate(der)))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		RootCAs:      roots, ServerName: "relay", NextProtos: []string{"experiment"},
	}
}

// kcpPipe uses KCP's fastest mode, which has no congestion control, and no encryption.
func kcpPipe(dataShards, parityShards int) func(context.Context, shaper.Link) pipe {
	return func(ctx context.Context, link shaper.Link) pipe {
		sender, receiver, p := shapedPair(ctx, link)
		open := func(conn shapedConn) *kcp.UDPSession {
			session := must(kcp.NewConn3(1, conn.peer, nil, dataShards, parityShards, conn))
			session.SetNoDelay(1, 10, 2, 1)
			session.SetWindowSize(4096, 4096)
			session.SetMtu(1452)
			context.AfterFunc(ctx, func() { _ = session.Close() })
			return session
		}
		session := open(sender)
		go p.drain(open(receiver))
		p.send = func(msg []byte) { _, _ = session.Write(msg) }
		return p
	}
}
