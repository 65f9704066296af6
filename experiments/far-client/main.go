//go:build linux

// Far-client times one large HTTP body over a long, lossy link, under the socket
// options that a relay could set. See journal/far-clients.md.
//
//	far-client serve -listen :9000 -congestion bbr    on one machine
//	far-client get -bytes 1500000 http://HOST:9000    on another; or put
//	far-client link -rtt 180ms tun0 tun1              stands in for the link
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func main() {
	commands := map[string]func([]string) error{
		"link": link, "serve": serve,
		"get": func(args []string) error { return measure(http.MethodGet, args) },
		"put": func(args []string) error { return measure(http.MethodPut, args) },
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: far-client link|serve|get|put")
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func serve(args []string) error {
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	address := flags.String("listen", "127.0.0.1:9000", "address")
	congestion := flags.String("congestion", "cubic", "congestion control")
	buffer := flags.Int("receive-buffer", 0, "SO_RCVBUF; 0 leaves it to the kernel")
	_ = flags.Parse(args)
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		_ = socket.Control(func(fd uintptr) {
			err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, *congestion)
			if err == nil && *buffer > 0 {
				err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, *buffer)
			}
		})
		return err
	}}
	listener, err := config.Listen(context.Background(), "tcp", *address)
	if err != nil {
		return err
	}
	server := http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		size, _ := strconv.Atoi(r.URL.RawQuery)
		_, _ = w.Write(make([]byte, min(max(size, 0), 16<<20)))
	})}
	return server.Serve(listener)
}

// measure times one body on each of many connections, which a small request has opened.
func measure(method string, args []string) error {
	flags := flag.NewFlagSet(method, flag.ExitOnError)
	size := flags.Int("bytes", 1_500_000, "size of the body")
	count := flags.Int("n", 40, "connections")
	used := flags.Bool("used", false, "send one body first, and then idle for 2 s")
	_ = flags.Parse(args)
	times := make([]time.Duration, *count)
	var group errgroup.Group
	for i := range times {
		time.Sleep(50 * time.Millisecond)
		group.Go(func() (err error) {
			client := &http.Client{Transport: new(http.Transport)}
			defer client.CloseIdleConnections()
			first, idle := 0, 300*time.Millisecond
			if *used {
				first, idle = *size, 2*time.Second
			}
			if _, err := transfer(client, method, flags.Arg(0), first); err != nil {
				return err
			}
			time.Sleep(idle)
			times[i], err = transfer(client, method, flags.Arg(0), *size)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	slices.Sort(times)
	fmt.Printf("median %d ms, worst %d ms\n", times[*count/2].Milliseconds(), times[*count-1].Milliseconds())
	return nil
}

func transfer(client *http.Client, method, url string, size int) (time.Duration, error) {
	var body io.Reader
	if method == http.MethodPut {
		body = bytes.NewReader(make([]byte, size))
	} else {
		url += "?" + strconv.Itoa(size)
	}
	request, err := http.NewRequestWithContext(context.Background(), method, url, body)
	if err != nil {
		return 0, err
	}
	start := time.Now()
	reply, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, reply.Body)
	return time.Since(start), err
}
