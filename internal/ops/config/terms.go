package config

import (
	"fmt"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// Terms are the settings that every relay should share, as its own files have them. They are given by key, as text.
type Terms map[string]string

// NewTerms takes every key of a roster but its members and builders, so that it covers any key that
// rosters gain. The relay reads retention only as it starts, so its file may say otherwise.
func NewTerms(file *Roster, retention time.Duration) Terms {
	shared := *file
	shared.Relays, shared.Builders, shared.Blocked = nil, nil, nil
	var table map[string]any
	text, err := toml.Marshal(shared)
	if err != nil || toml.Unmarshal(text, &table) != nil {
		panic(err) // it holds only plain data
	}
	for _, key := range []string{"name", "format", "version", "replaces", "first_slot", "last_id", "regions", "relays"} {
		delete(table, key)
	}
	terms := Terms{"retention": "for ever"}
	if retention > 0 {
		terms["retention"] = tomlfile.Duration{Duration: retention}.String()
	}
	terms.add("", table)
	return terms
}

// AddHistory adds what becomes of expired bids. Relays may have different archives, but each bid is sure of one only if most have.
func (t Terms) AddHistory(r *Relay) {
	if r.TraceRetention.Duration > r.Retention.Duration {
		t["trace_retention"] = r.TraceRetention.String()
	}
	if r.Archive != "" {
		t["archive"] = "set"
	}
}

func (t Terms) add(prefix string, table map[string]any) {
	for key, value := range table {
		switch value := value.(type) {
		case map[string]any:
			t.add(prefix+key+".", value)
		case []any:
			var items []string
			for _, item := range value {
				items = append(items, fmt.Sprint(item))
			}
			slices.Sort(items)
			t[prefix+key] = fmt.Sprint(items)
		default:
			t[prefix+key] = fmt.Sprint(value)
		}
	}
}
