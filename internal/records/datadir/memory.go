package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// SharedMemory is the file system that outlives a process and not a reboot. Writing to it
	// waits for no disk, and no backup or snapshot of a disk has it. Only Linux has one.
	SharedMemory = "/dev/shm"
	// abandonedAfter is when another relay's file is deleted. A running voter writes its own every slot.
	abandonedAfter = time.Hour
	headerSize     = 8
)

// image is what the machine's memory holds of a run: its latest seal and checkpoint.
type image struct {
	Run        string
	Generation uint64
	Checkpoint []byte
	// Next is a run that is starting from this checkpoint, and may have sealed the folder but has not voted.
	Next string
}

// memory keeps an image in a file in shared memory. It may lose the image, which costs
// the next run the open auction, but it never keeps an outdated one of the present run.
type memory struct {
	// path is empty if the machine has no shared memory to offer.
	path string

	mu     sync.Mutex
	image  image
	file   *os.File
	buffer []byte
	closed bool
}

// openMemory also returns what the last run left, or else the zero image.
func openMemory(volatile, dataDir string, owner []byte) (*memory, image) {
	path, err := memoryPath(volatile, dataDir, owner)
	folder := filepath.Dir(path)
	_ = os.Mkdir(folder, 0o700) // it usually exists
	var stat unix.Stat_t
	if err != nil || unix.Lstat(folder, &stat) != nil || int(stat.Uid) != os.Getuid() || stat.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR {
		return &memory{}, image{}
	}
	m := &memory{path: path}
	m.deleteAbandoned()
	data, _ := os.ReadFile(m.path) // there is none after a reboot
	return m, decodeImage(data)
}

func memoryPath(volatile, dataDir string, owner []byte) (string, error) {
	dataDir, err := filepath.Abs(dataDir)
	// A checkpoint is a message, and so is kept from the releases that cannot talk to this one.
	name := digest(fmt.Appendf(nil, "%d %x %s", transport.WireVersion, owner, dataDir))
	return filepath.Join(volatile, fmt.Sprint("tollgate-", os.Getuid()), name), err
}

// Forget deletes what shared memory holds for a relay that will not run again.
func Forget(dataDir string, owner []byte) {
	if path, err := memoryPath(SharedMemory, dataDir, owner); err == nil {
		files, _ := filepath.Glob(path + "*")
		for _, file := range files {
			_ = os.Remove(file)
		}
	}
}

// HasCheckpoint reports whether shared memory holds a relay's file, whichever user runs it.
func HasCheckpoint(dataDir string, owner []byte) bool {
	path, err := memoryPath(SharedMemory, dataDir, owner)
	found, _ := filepath.Glob(filepath.Join(SharedMemory, "tollgate-*", filepath.Base(path)))
	return err == nil && len(found) > 0
}

// predates reports whether the image was last written before a file's change time.
func (m *memory) predates(changedAt int64) bool {
	writtenAt, err := changeTime(m.path)
	return err == nil && writtenAt < changedAt
}

func (m *memory) deleteAbandoned() {
	others, _ := filepath.Glob(filepath.Join(filepath.Dir(m.path), "*"))
	for _, other := range others {
		if info, err := os.Stat(other); err == nil && other != m.path && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(other) // another relay may have been quicker
		}
	}
}

func (m *memory) setSeal(run string, generation uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.image.Run, m.image.Generation, m.image.Next = run, generation, ""
	if m.file != nil {
		m.write()
	}
}

// inherit keeps the last run's checkpoint good for as long as this run has made none, however soon it is killed.
func (m *memory) inherit(last image) {
	m.image = last
	m.setCheckpoint(last.Checkpoint)
}

func (m *memory) setCheckpoint(checkpoint []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.image.Checkpoint = checkpoint
	if m.file == nil && m.path != "" && !m.closed {
		// If this fails, the file that is there names an earlier run, and so is not resumed from.
		m.file, _ = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if m.file != nil {
		m.write()
	}
}

// write replaces the image in place, behind its length and checksum.
func (m *memory) write() {
	m.buffer = codec.Append(append(m.buffer[:0], make([]byte, headerSize)...), &m.image)
	body := m.buffer[headerSize:]
	binary.BigEndian.PutUint32(m.buffer, uint32(len(body))) //nolint:gosec // a few kilobytes
	binary.BigEndian.PutUint32(m.buffer[4:], crc32.ChecksumIEEE(body))
	if _, err := m.file.WriteAt(m.buffer, 0); err != nil && m.file.Truncate(0) != nil {
		panic(fmt.Sprintf("cannot replace or erase the checkpoint, and so must not vote: %v", err))
	}
}

func decodeImage(data []byte) (decoded image) {
	if len(data) < headerSize {
		return image{}
	}
	body := data[headerSize:min(len(data), headerSize+int(binary.BigEndian.Uint32(data)))]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(data[4:]) || codec.Unmarshal(body, &decoded) != nil {
		return image{}
	}
	return decoded
}

func (m *memory) close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	file := m.file
	m.file, m.closed = nil, true
	if err := file.Close(); !errors.Is(err, os.ErrInvalid) {
		return err
	}
	return nil
}
