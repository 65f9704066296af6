package web

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/klauspost/compress/gzip"
)

// This file gets a payload to a distant proposer as soon as TCP allows.

// payloadRoundTrips is about how many round trips a payload takes on a connection
// that has carried nothing large: two to connect and ask, seven to open the
// window, and three for losses.
const payloadRoundTrips = 12

// TuneListener prepares a listener for long, lossy links. It serves without, only more slowly.
func TuneListener(listener net.Listener) error {
	socket, err := socketOf(listener)
	if err != nil {
		return err
	}
	return useBBR(socket)
}

func socketOf(connOrListener any) (syscall.RawConn, error) {
	if conn, ok := connOrListener.(syscall.Conn); ok {
		return conn.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// PayloadTransit estimates how long a payload needs to reach a request's sender.
func PayloadTransit(r *http.Request) time.Duration {
	conn := connOf(r)
	if conn == nil {
		return 0
	}
	socket, err := socketOf(conn.Conn)
	if err != nil {
		return 0
	}
	return payloadRoundTrips * shortestRoundTrip(socket)
}

// Compressed returns a JSON reply in gzip, if the request accepts that. Huffman
// coding alone halves hex, which saves a round trip or two.
func Compressed(w http.ResponseWriter, r *http.Request, reply []byte) []byte {
	accepted := strings.Join(r.Header.Values("Accept-Encoding"), ",")
	if preferenceFor("gzip", accepted).quality <= 0 {
		return reply
	}
	packed := bytes.NewBuffer(make([]byte, 0, len(reply)*9/16))
	writer, _ := gzip.NewWriterLevel(packed, gzip.HuffmanOnly)
	_, _ = writer.Write(reply)
	_ = writer.Close()
	w.Header().Set("Content-Encoding", "gzip")
	return packed.Bytes()
}
