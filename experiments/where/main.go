// Command where says where the time went between a best bid and the last relay to show it.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

func main() {
	err := errors.New("usage: where sample, or where table|timeline FILE.jsonl... FILE.log... FILE.use")
	switch {
	case len(os.Args) == 2 && os.Args[1] == "sample":
		err = sample(os.Stdout)
	case len(os.Args) > 2 && (os.Args[1] == "table" || os.Args[1] == "timeline"):
		err = show(os.Args[1], os.Args[2:])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func show(what string, files []string) error {
	ending := func(extension string) []string {
		return evidence.Filter(files, func(path string) bool { return filepath.Ext(path) == extension })
	}
	h, err := history.ReadFiles(ending(".jsonl")...)
	if err != nil {
		return err
	}
	if h.Run.Hardware == nil {
		return errors.New("the history does not describe its links")
	}
	steps, err := readLogs(ending(".log"))
	if err != nil {
		return err
	}
	x := evidence.New(h)
	if what == "timeline" {
		printTimeline(x, steps)
		return nil
	}
	printPaths(x, steps)
	return printUse(x, ending(".use"))
}

func ms(from, to history.Time) float64 { return to.Sub(from).Seconds() * 1000 }

// at returns the value that a share of them do not exceed.
func at(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[min(int(share*float64(len(values))), len(values)-1)]
}

func each[T any](items []T, value func(T) float64) (values []float64) {
	for _, item := range items {
		values = append(values, value(item))
	}
	return values
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v / float64(len(values))
	}
	return sum
}

// heading starts a Markdown table.
func heading(columns ...string) {
	fmt.Println()
	for _, column := range columns {
		fmt.Printf("| %s ", column)
	}
	fmt.Println("|")
	for range columns {
		fmt.Print("|---")
	}
	fmt.Println("|")
}

func row(name string, values ...float64) {
	fmt.Printf("| %s ", name)
	for _, v := range values {
		fmt.Printf("| %.0f ", v)
	}
	fmt.Println("|")
}
