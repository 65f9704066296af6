// Package tabular writes a report's rows as text, CSV or JSON, in little memory.
package tabular

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"
)

// The formats.
const (
	Text = "text"
	CSV  = "csv"
	JSON = "json"
)

// alignedRows is how many rows of text share their columns' widths.
const alignedRows = 4096

// Table writes nothing before its first row or its end, so a report that fails at once leaves no heading.
type Table struct {
	format  string
	columns []string
	out     *bufio.Writer
	text    *tabwriter.Writer
	csv     *csv.Writer
	rows    int
}

// New takes columns whose names need no escaping.
func New(w io.Writer, format string, columns ...string) *Table {
	out := bufio.NewWriterSize(w, 1<<16)
	return &Table{format: format, columns: columns, out: out, text: tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), csv: csv.NewWriter(out)}
}

// Add may change cells. A failed write is reported by Finish.
func (t *Table) Add(cells ...string) {
	if t.rows == 0 {
		t.begin()
	}
	t.rows++
	t.write(cells)
}

func (t *Table) begin() {
	if t.format == JSON {
		_, _ = t.out.WriteString(`{"rows":[`)
	} else {
		t.write(t.columns)
	}
}

func (t *Table) write(cells []string) {
	switch t.format {
	case JSON:
		t.writeObject(cells)
	case CSV:
		for i, cell := range cells {
			if cell != "" && strings.ContainsRune("=+-@\t\r", rune(cell[0])) { // a spreadsheet would run it
				cells[i] = "'" + cell
			}
		}
		_ = t.csv.Write(cells)
	default:
		for i, cell := range cells {
			cells[i] = strings.Map(printable, cell)
		}
		if _, _ = io.WriteString(t.text, strings.TrimRight(strings.Join(cells, "\t"), "\t")+"\n"); t.rows%alignedRows == alignedRows-1 {
			_ = t.text.Flush()
		}
	}
}

func printable(r rune) rune {
	if unicode.IsControl(r) {
		return ' '
	}
	return r
}

func (t *Table) writeObject(cells []string) {
	if t.rows > 1 {
		_ = t.out.WriteByte(',')
	}
	opening := "\n{\""
	for i, cell := range cells {
		quoted, _ := json.Marshal(cell) // any string encodes
		_, _ = t.out.WriteString(opening + t.columns[i] + `":`)
		_, _ = t.out.Write(quoted)
		opening = `,"`
	}
	_ = t.out.WriteByte('}')
}

// Finish ends the report with its summary: as a member in JSON, and as sentences under text. A CSV file has only rows, so they go aside.
func (t *Table) Finish(summary any, sentences string, aside io.Writer) error {
	if t.rows == 0 {
		t.begin()
	}
	var err error
	switch t.format {
	case JSON:
		var encoded []byte
		encoded, err = json.Marshal(summary)
		_, _ = t.out.WriteString("],\n\"summary\":" + string(encoded) + "}\n")
	case CSV:
		t.csv.Flush()
		_, err = io.WriteString(aside, sentences)
	default:
		err = t.text.Flush()
		_, _ = t.out.WriteString("\n" + sentences)
	}
	return cmp.Or(t.out.Flush(), err)
}
