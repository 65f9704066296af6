package doctor

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const wantSocketBuffer = 4 << 20

func (e *exam) checkListeners(ctx context.Context) {
	settings := e.setup.Relay
	if host, _, _ := net.SplitHostPort(settings.AdminListen); host != "localhost" && !net.ParseIP(host).IsLoopback() {
		e.warn("ports", "admin_listen has no authentication, and other machines may reach it", "set it to 127.0.0.1, or guard it with a firewall")
	}
	if settings.FaultInjection {
		e.warn("ports", "the admin listener can break this relay's clock and disk", "remove fault_injection")
	}
	if e.running != nil {
		return
	}
	for _, port := range [][2]string{{"listen", settings.Listen}, {"admin_listen", settings.AdminListen}} {
		setting, address := port[0], port[1]
		if listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address); err != nil {
			e.fail("ports", err.Error(), "stop what holds the port, or change "+setting)
		} else {
			_ = listener.Close()
			e.pass("ports", fmt.Sprintf("%s %s is free", setting, address))
		}
	}
}

func (e *exam) checkCertificate() {
	settings := e.setup.Relay
	if settings.TLSCert == "" {
		e.warn("tls", "builders' payloads reach this relay unencrypted", "set tls_cert and tls_key, unless a proxy provides HTTPS")
		return
	}
	pair, err := tls.LoadX509KeyPair(settings.TLSCert, settings.TLSKey)
	if err != nil {
		e.fail("tls", err.Error(), "point tls_cert and tls_key at a matching pair of PEM files that this user can read")
		return
	}
	const renew = "renew it: a running relay picks up the new files by itself"
	finding := "the certificate is valid until " + pair.Leaf.NotAfter.Format(time.DateOnly)
	switch left := time.Until(pair.Leaf.NotAfter); {
	case left < 0:
		e.fail("tls", "the certificate has expired", renew)
	case left < status.CertificateNotice:
		e.warn("tls", finding, renew)
	default:
		e.pass("tls", finding)
	}
}

func (e *exam) checkSocketBuffer() {
	socket, err := udp.Listen("127.0.0.1:0")
	if err != nil {
		e.fail("sockets", err.Error(), "allow this user to open UDP sockets")
		return
	}
	defer socket.Close()
	size := udp.ReceiveBuffer(socket)
	if finding := fmt.Sprintf("the UDP receive buffer holds %d KiB", size>>10); size < wantSocketBuffer {
		e.warn("sockets", finding+", so payloads may overflow it", "sysctl -w net.core.rmem_max=16777216 net.core.wmem_max=16777216")
	} else {
		e.pass("sockets", finding)
	}
}
