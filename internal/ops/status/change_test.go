package status_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

func TestOnlyAWellFormedCommandWithTheSecretIsRun(t *testing.T) {
	var ran []int
	handler := status.ChangeHandler(func() string { return "right" }, func(_ context.Context, n int) (int, error) {
		ran = append(ran, n)
		return n, nil
	})
	post := func(authorization, body string) int {
		request, reply := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", authorization)
		handler(reply, request)
		return reply.Code
	}
	require.Equal(t, http.StatusForbidden, post("", "1"))
	require.Equal(t, http.StatusForbidden, post("Bearer wrong", "2"))
	require.Equal(t, http.StatusBadRequest, post("Bearer right", "three"))
	require.Equal(t, http.StatusOK, post("Bearer right", "4"))
	require.Equal(t, []int{4}, ran)
}
