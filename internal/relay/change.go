package relay

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"time"
)

const (
	maxCommandSize = 64 << 10
	// commandLimit is within the time that the operator's command waits.
	commandLimit = 4 * time.Second
)

// changeHandler serves status.Change. Monitoring may reach the admin listener, so
// a request that changes anything must show that it can read the relay's data folder.
func changeHandler[Command, Reply any](r *Relay, do func(context.Context, Command) (Reply, error)) http.Handler {
	return r.onceStarted(func(w http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+r.dataDir.Run())) != 1 {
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
		writeJSON(w, reply)
	})
}
