package history

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
)

const (
	maxLineBytes = 4 << 20
	batchLines   = 1 << 14
)

// ErrTorn comes once every line before the last has been added.
var ErrTorn = errors.New("the last line is torn, as by a power loss")

// ReadFiles merges history files.
func ReadFiles(paths ...string) (*History, error) {
	h := new(History)
	for _, path := range paths {
		if err := h.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// ReadFile adds a file's records. One whose name ends in .gz is gzipped.
func (h *History) ReadFile(path string) error {
	file, err := os.Open(path) //nolint:gosec // the user names the file
	if err != nil {
		return err
	}
	var text io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		text, err = gzip.NewReader(file)
	}
	if err == nil {
		err = h.Read(text)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func wholeLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if atEOF && !bytes.Contains(data, []byte("\n")) && bytes.HasPrefix(data, []byte("{")) && !json.Valid(data) {
		return 0, nil, ErrTorn
	}
	return bufio.ScanLines(data, atEOF)
}

// Read adds the records of a history file. A line that it cannot understand is
// an error, since skipping it could change the verdict.
func (h *History) Read(file io.Reader) error {
	scanner := bufio.NewScanner(file)
	scanner.Buffer(make([]byte, 1<<16), maxLineBytes)
	scanner.Split(wholeLines)
	for first := 1; ; first += batchLines {
		var batch [][]byte
		for len(batch) < batchLines && scanner.Scan() {
			batch = append(batch, bytes.Clone(scanner.Bytes()))
		}
		lines, err := decodeBatch(batch, first)
		if err != nil {
			return err
		}
		for _, line := range lines {
			h.add(line)
		}
		if err := scanner.Err(); err != nil {
			return fmt.Errorf("line %d: %w", first+len(batch), err)
		}
		if len(batch) < batchLines {
			return nil
		}
	}
}

// decodeBatch decodes on every core. The batch starts at line number first,
// and the error is that of its earliest bad line.
func decodeBatch(batch [][]byte, first int) ([]Line, error) {
	lines, errs := make([]Line, len(batch)), make([]error, len(batch))
	workers := runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < len(batch); i += workers {
				if err := decodeLine(batch[i], &lines[i]); err != nil {
					errs[i] = fmt.Errorf("line %d is not a valid record (one JSON object a line): %w", first+i, err)
				}
			}
		})
	}
	group.Wait()
	return lines, cmp.Or(errs...)
}

func decodeLine(text []byte, line *Line) error {
	if len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	if err := json.Unmarshal(text, line); err != nil {
		return err
	}
	if *line == (Line{}) {
		return errors.New("no known kind of record")
	}
	return nil
}
