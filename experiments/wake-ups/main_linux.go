// Command wake-ups measures what it costs an idle Go process to answer one small packet,
// for each way of waiting on a socket. See journal/cheap-messages.md.
package main

import (
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const (
	packets  = 2000
	interval = time.Millisecond
	threads  = 6 // as a relay has on two cores
)

var ways = map[string]func(conn *net.UDPConn, answered func()){
	"netpoll": func(conn *net.UDPConn, answered func()) {
		writer := udp.NewWriter(conn)
		check(udp.NewReader(conn, 32, 1500).Each(func(runs []udp.Run) { writer.Write(runs...); answered() }))
	},
	"hand-off": func(conn *net.UDPConn, answered func()) {
		writer, queue := udp.NewWriter(conn), make(chan udp.Run, 1)
		go func() {
			for run := range queue {
				writer.Write(run)
				answered()
			}
		}()
		check(udp.NewReader(conn, 32, 1500).Each(func(runs []udp.Run) { queue <- runs[0] }))
	},
	"blocking": func(conn *net.UDPConn, answered func()) { block(conn, unix.Syscall6, answered) },
	"raw":      func(conn *net.UDPConn, answered func()) { block(conn, unix.RawSyscall6, answered) },
}

// block waits in the kernel, on a copy of the socket that Go's poller does not watch.
func block(conn *net.UDPConn, call func(trap, a1, a2, a3, a4, a5, a6 uintptr) (uintptr, uintptr, unix.Errno), answered func()) {
	file, err := conn.File()
	check(err)
	fd, err := unix.Dup(int(file.Fd()))
	check(err)
	check(unix.SetNonblock(fd, false))
	file.Close()
	conn.Close()
	for {
		size = uint32(len(from))
		n, _, errno := call(unix.SYS_RECVFROM, uintptr(fd), address(&buffer), uintptr(len(buffer)), 0, address(&from), address(&size))
		if errno == 0 {
			_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), address(&buffer), n, 0, address(&from), uintptr(size))
			answered()
		}
	}
}

// These are global, so that they never move.
var (
	buffer [1500]byte
	from   [unix.SizeofSockaddrAny]byte
	size   uint32
)

func address[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }

func main() {
	if len(os.Args) == 3 {
		answer(os.Args[1], os.Args[2])
		return
	}
	for _, way := range []string{"netpoll", "hand-off", "blocking", "raw"} {
		ask(way)
	}
}

func answer(way, asker string) {
	runtime.GOMAXPROCS(threads)
	conn, err := udp.Listen("127.0.0.1:0")
	check(err)
	to, err := net.ResolveUDPAddr("udp", asker)
	check(err)
	_, err = conn.WriteToUDP([]byte{0}, to)
	check(err)
	count := 0
	ways[way](conn, func() {
		if count++; count == packets {
			os.Exit(0)
		}
	})
}

func ask(way string) {
	conn, err := udp.Listen("127.0.0.1:0")
	check(err)
	child := exec.Command(os.Args[0], way, conn.LocalAddr().String())
	check(child.Start())
	_, to, err := conn.ReadFromUDP(buffer[:])
	check(err)
	for range packets {
		time.Sleep(interval)
		_, err = conn.WriteToUDP(buffer[:300], to)
		check(err)
		_, err = conn.Read(buffer[:])
		check(err)
	}
	check(child.Wait())
	used := child.ProcessState
	fmt.Printf("%-9s %4.1f µs of CPU a packet\n", way, float64((used.UserTime()+used.SystemTime()).Microseconds())/packets)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
