package status

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"time"
)

const (
	maxCommandSize = 512 << 10
	// commandLimit is within the time that the operator's command waits.
	commandLimit = 4 * time.Second
)

// ChangeHandler serves Change. Monitoring may reach the admin listener, so
// a request that changes anything must show that it can read the secret in the relay's data folder.
func ChangeHandler[Command, Reply any](secret func() string, do func(context.Context, Command) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+secret())) != 1 {
			http.Error(w, "run the command on this relay's machine, with its config file", http.StatusForbidden)
			return
		}
		var command Command
		if err := json.NewDecoder(http.MaxBytesReader(w, request.Body, maxCommandSize)).Decode(&command); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), commandLimit)
		defer cancel()
		reply, err := do(ctx, command)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		WriteJSON(w, reply)
	}
}

// PagePolicy is the Content-Security-Policy of the admin listener's pages.
const PagePolicy = "default-src 'self'; frame-ancestors 'none'"

// WriteJSON answers a request to the admin listener.
func WriteJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // fails only if the client has gone
}
