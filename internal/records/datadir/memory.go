package datadir

import (
	"bytes"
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

	// sequels are the checkpoints that continue it. Each is a frame of the file, so that it is written alone.
	sequels [][]byte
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
	// end is where the next sequel goes, or zero if the file must be written whole.
	end int64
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
	m.mu.Lock()
	defer m.mu.Unlock()
	m.image = last
	m.write()
}

func (m *memory) setCheckpoint(checkpoint []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.image.Checkpoint, m.image.sequels = checkpoint, nil
	m.write()
}

func (m *memory) addSequel(sequel []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.image.sequels = append(m.image.sequels, sequel); m.end > 0 && m.file != nil {
		m.writeFrames(appendFrame(m.buffer[:0], sequel), m.end)
	} else {
		m.write()
	}
}

// write replaces the image in place.
func (m *memory) write() {
	if m.file == nil && m.path != "" && !m.closed {
		// If this fails, the file that is there names an earlier run, and so is not resumed from.
		m.file, _ = os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if m.file == nil {
		return
	}
	frames := appendFrame(m.buffer[:0], codec.Marshal(&m.image))
	for _, sequel := range m.image.sequels {
		frames = appendFrame(frames, sequel)
	}
	m.writeFrames(frames, 0)
}

// appendFrame adds a body behind its length and checksum. That is inverted, since the releases would read the first frame alone.
func appendFrame(frames, body []byte) []byte {
	frames = binary.BigEndian.AppendUint32(frames, uint32(len(body))) //nolint:gosec // a few megabytes
	return append(binary.BigEndian.AppendUint32(frames, ^crc32.ChecksumIEEE(body)), body...)
}

// writeFrames ends them with an empty header, since older ones may follow.
func (m *memory) writeFrames(frames []byte, at int64) {
	m.end, m.buffer = at+int64(len(frames)), frames
	m.buffer = append(m.buffer, make([]byte, headerSize)...)
	if _, err := m.file.WriteAt(m.buffer, at); err != nil {
		if m.end = 0; m.file.Truncate(0) != nil {
			panic(fmt.Sprintf("cannot replace or erase the checkpoint, and so must not vote: %v", err))
		}
	}
}

// decodeImage returns none unless every frame is whole: a later one may have had a vote.
func decodeImage(data []byte) (decoded image) {
	body, inverted, data := cutFrame(data)
	if body == nil || codec.Unmarshal(body, &decoded) != nil {
		return image{}
	}
	for inverted && !bytes.HasPrefix(data, make([]byte, headerSize)) {
		if body, inverted, data = cutFrame(data); !inverted {
			return image{}
		}
		decoded.sequels = append(decoded.sequels, body)
	}
	return decoded
}

func cutFrame(data []byte) (body []byte, inverted bool, rest []byte) {
	if len(data) < headerSize || uint64(len(data)-headerSize) < uint64(binary.BigEndian.Uint32(data)) {
		return nil, false, nil
	}
	end := headerSize + int(binary.BigEndian.Uint32(data))
	if sum, stated := crc32.ChecksumIEEE(data[headerSize:end]), binary.BigEndian.Uint32(data[4:]); sum == stated || ^sum == stated {
		return data[headerSize:end], sum != stated, data[end:]
	}
	return nil, false, nil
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
