// Package archivetest runs a real S3 server for tests.
package archivetest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/payload/archive"
)

// Key is the only one that a Server takes.
var Key = archive.Key{ID: "relay", Secret: "for-tests-only"}

// Server is SeaweedFS on loopback, with one empty bucket.
type Server struct {
	// URL names the bucket.
	URL     string
	Process *os.Process
}

// Start skips the test unless SeaweedFS's `weed` is on the path.
func Start(t *testing.T) *Server {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	// Another process may take one of its ports first.
	for tries := 1; ; tries++ {
		server, log := start(t, program)
		if server != nil {
			return server
		}
		require.Less(t, tries, 3, log)
	}
}

func start(t *testing.T, program string) (_ *Server, log string) {
	dir, ports := t.TempDir(), freePorts(t, 8)
	identities := fmt.Sprintf(`{"identities":[{"name":"relay","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, Key.ID, Key.Secret)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := strings.Fields(`-logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64
		-volume.max=32 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0`)
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, ports[2*i+1]))
	}
	var output strings.Builder
	command := exec.CommandContext(t.Context(), program, args...)
	command.Dir, command.Stdout, command.Stderr = dir, &output, &output
	require.NoError(t, command.Start())
	ended := make(chan struct{})
	go func() { _ = command.Wait(); close(ended) }()
	t.Cleanup(func() { <-ended })

	address := fmt.Sprint("127.0.0.1:", ports[0])
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(Key.ID, Key.Secret, ""), MaxRetries: 1})
	require.NoError(t, err)
	defer time.AfterFunc(2*time.Minute, func() { _ = command.Process.Kill() }).Stop()
	for {
		_ = client.MakeBucket(t.Context(), "bids", minio.MakeBucketOptions{}) // the write shows whether it is there
		if _, err := client.PutObject(t.Context(), "bids", "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err == nil {
			return &Server{URL: "http://" + address + "/bids", Process: command.Process}, ""
		}
		select {
		case <-ended:
			return nil, output.String()
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func freePorts(t *testing.T, count int) (ports []int) {
	for range count {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports
}
