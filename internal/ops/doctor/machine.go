package doctor

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const (
	certificateNotice = 14 * 24 * time.Hour
	// Each sync is of about one payload.
	syncs, syncBytes = 9, 1_500_000
	slowSync         = 20 * time.Millisecond
	lowSpace         = 20e9
	wantSocketBuffer = 4 << 20
)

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
	case left < certificateNotice:
		e.warn("tls", finding, renew)
	default:
		e.pass("tls", finding)
	}
}

func (e *exam) checkDisk() {
	dir := nearestExisting(e.setup.Relay.DataDir)
	switch took, err := timeSyncs(dir); {
	case err != nil:
		e.fail("disk", err.Error(), "set data_dir to a folder that this user can write to")
		return
	case took > slowSync:
		e.warn("disk", fmt.Sprintf("syncing a payload takes %s, and every saved bid waits for that", took), "put data_dir on a local SSD")
	default:
		e.pass("disk", fmt.Sprintf("syncing a payload takes %s", took))
	}
	usage, err := vfs.Default.GetDiskUsage(dir)
	if err != nil {
		e.warn("disk", "the free space is unknown: "+err.Error(), "watch it yourself")
		return
	}
	const makeRoom = "free some space, move data_dir, or set retention"
	finding := status.Gigabytes(usage.AvailBytes) + " is free, and bids are kept for ever"
	if retention := e.setup.Relay.Retention; retention.Duration > 0 {
		finding = fmt.Sprintf("%s is free, and bids are kept for %s", status.Gigabytes(usage.AvailBytes), retention)
	}
	switch {
	case usage.AvailBytes <= store.DefaultReserve:
		e.fail("disk", finding, makeRoom)
	case usage.AvailBytes < lowSpace && e.setup.Self.Voter:
		e.warn("disk", finding, makeRoom)
	default:
		e.pass("disk", finding)
	}
}

// nearestExisting spares making the data folder, which the wrong user might then own.
func nearestExisting(dir string) string {
	for {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(dir) == dir {
			return dir
		}
		dir = filepath.Dir(dir)
	}
}

// timeSyncs returns the median time to append and sync.
func timeSyncs(dir string) (time.Duration, error) {
	file, err := os.CreateTemp(dir, "doctor-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	data, times := make([]byte, syncBytes), make([]time.Duration, syncs)
	_, _ = rand.Read(data) // so that no file system can compress it away
	for i := range times {
		start := time.Now()
		if _, err := file.Write(data); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		times[i] = time.Since(start)
	}
	slices.Sort(times)
	return times[syncs/2].Round(100 * time.Microsecond), nil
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
