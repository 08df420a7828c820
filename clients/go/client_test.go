// The behavior that only Go has. clients/conformance tests the rest.
package mergeledger

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// createClient returns a client whose server calls beforeReply, and then commits every operation.
func createClient(t *testing.T, beforeReply func()) *Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var batch struct{ Operations []Result }
		if err := json.NewDecoder(request.Body).Decode(&batch); err != nil {
			t.Error(err)
		}
		for index := range batch.Operations {
			batch.Operations[index].Status = Committed
		}
		beforeReply()
		json.NewEncoder(writer).Encode(map[string]any{"results": batch.Operations})
	}))
	t.Cleanup(server.Close)
	client, err := NewClient(Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestContextThatEndsDuringSubmitGivesUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	hasReturned := make(chan struct{})
	defer close(hasReturned)
	client := createClient(t, func() { cancel(); <-hasReturned })
	if result, err := client.Submit(ctx, Cancel{ID: "a"}); result.ID != "a" || result.Status != Unknown || err != nil {
		t.Fatalf("got %+v and %v, expected Unknown and no error", result, err)
	}
	// The first call is still in flight, so the repeat must not state that the ID is unused.
	if result, err := client.Submit(ctx, Cancel{ID: "a"}); result.ID != "a" || result.Status != "" || err == nil {
		t.Fatalf("the repeat got %+v and %v, expected no status and an error", result, err)
	}
}

func TestAnsweredCallDoesNotWaitForTheRetryOfAnother(t *testing.T) {
	slow := &call[string, int]{item: "slow", done: make(chan struct{})}
	fast := &call[string, int]{item: "fast", done: make(chan struct{})}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	readMerged(t.Context(), []*call[string, int]{slow, fast}, func(_ context.Context, ids []string) ([]int, []string, error) {
		if len(ids) == 2 {
			return []int{0, 1}, []string{"slow"}, nil
		}
		if !fast.awaitCompletion(ended) || slow.awaitCompletion(ended) {
			t.Error("expected only the answered call to be complete during the retry")
		}
		return []int{2}, nil, nil
	})
	if fast.value != 1 || slow.value != 2 {
		t.Fatalf("got %d and %d, expected 1 and 2", fast.value, slow.value)
	}
}

func TestEndedContextSendsNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	client := createClient(t, func() { t.Error("the server got a request") })
	if result, err := client.Submit(ctx, Cancel{ID: "a"}); result.Status != "" || !errors.Is(err, context.Canceled) {
		t.Fatalf("got %+v and %v, expected no status and context.Canceled", result, err)
	}
}

func TestInvalidUTF8FailsAlone(t *testing.T) {
	ids, expected := []string{"a\xff", "a\ufffd", `a\ufffd`, "a\\\xff"}, []Status{Invalid, Committed, Committed, Invalid}
	var operations []Operation
	for _, id := range ids {
		operations = append(operations, Cancel{ID: id})
	}
	results, err := createClient(t, func() {}).SubmitBatch(t.Context(), operations)
	for index, id := range ids {
		if results[index].ID != id || results[index].Status != expected[index] || err != nil {
			t.Errorf("ID %q got %+v and %v, expected %s", id, results[index], err, expected[index])
		}
	}
}

func TestOnlyLargeBodyHasItsOwnConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		io.Copy(io.Discard, request.Body)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	client, _ := NewClient(Config{URLs: []string{server.URL}, RootCAs: roots})
	for bodyBytes, expected := range map[int]string{maxMultiplexedBodyBytes: "HTTP/2.0", maxMultiplexedBodyBytes + 1: "HTTP/1.1"} {
		response, _, err := client.transport.sendAttempt(t.Context(), server.URL, &request{body: make([]byte, bodyBytes)})
		if err != nil || response.Proto != expected {
			t.Errorf("%d bytes got %+v and %v, expected %s", bodyBytes, response, err, expected)
		}
	}
}

func TestTimeoutOfAReusedConnectionClosesTheIdleOnes(t *testing.T) {
	const connectionCount = 10
	var barrier, callers sync.WaitGroup
	var pooledAddresses sync.Map
	var silentRequestCount atomic.Int32
	barrier.Add(connectionCount)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/fill-pool" {
			pooledAddresses.Store(request.RemoteAddr, true)
			barrier.Done()
			barrier.Wait()
		} else if _, isPooled := pooledAddresses.Load(request.RemoteAddr); isPooled {
			silentRequestCount.Add(1)
			<-request.Context().Done()
		}
	}))
	defer server.Close()
	client, _ := NewClient(Config{URLs: []string{server.URL}, AttemptTimeout: time.Minute})
	callers.Add(connectionCount)
	for range connectionCount {
		go func() {
			defer callers.Done()
			client.transport.sendAttempt(t.Context(), server.URL, &request{path: "/fill-pool"})
		}()
	}
	callers.Wait()
	client.transport.attemptTimeout = 200 * time.Millisecond
	err := client.transport.sendRequest(t.Context(), &request{decodeReply: func([]byte) error { return nil }})
	if count := silentRequestCount.Load(); err != nil || count > 1 {
		t.Fatalf("got %v after %d silent connections, expected at most 1", err, count)
	}
}
