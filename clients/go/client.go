// Package mergeledger is a client for the HTTP API of a mergeledger cluster. It merges concurrent
// calls into batches, fails over between gateways, and retries under the same IDs.
package mergeledger

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// remainderRetryDelay precedes the retry of the part of a request that got no result.
const remainderRetryDelay = 100 * time.Millisecond

// Config describes a cluster.
type Config struct {
	// URLs are the gateways. Only a URL on loopback may use http://.
	URLs  []string
	Token string
	// RootCAs has the authority of HTTPS gateways. The default is the system's pool.
	RootCAs *x509.CertPool
	// Timeout bounds all attempts of a request. The default is 30 s.
	Timeout time.Duration
	// AttemptTimeout bounds one attempt, after which the next gateway is tried. The default is 5 s.
	AttemptTimeout time.Duration
	// MonotonicReads saves a round trip in each read of accounts. Such a read is at least as new as
	// [Client.GetNewestBlock], but may lack newer commits of other clients.
	MonotonicReads bool
}

// A Client is a connection to one cluster. Share it among all goroutines.
type Client struct {
	config       Config
	transport    *transport
	newestBlock  atomic.Uint64
	writes       batcher[row, Result]
	accountReads batcher[uint64, *Account]
	lookups      batcher[string, *Payment]
}

// NewClient checks config. It opens no connection.
func NewClient(config Config) (*Client, error) {
	if config.Timeout < 0 || config.AttemptTimeout < 0 {
		return nil, fmt.Errorf("Timeout and AttemptTimeout must not be negative, got %v and %v", config.Timeout, config.AttemptTimeout)
	}
	config.Timeout = cmp.Or(config.Timeout, 30*time.Second)
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, 5*time.Second)
	transport, err := newTransport(config)
	if err != nil {
		return nil, err
	}
	c := &Client{config: config, transport: transport}
	c.writes.handleBatch = c.submitMerged
	c.accountReads.handleBatch = c.readMergedAccounts
	c.lookups.handleBatch = c.readMergedPayments
	return c, nil
}

// Close closes the idle connections. Calls in flight continue.
func (c *Client) Close() {
	c.transport.roundTripper.CloseIdleConnections()
	c.transport.bulkRoundTripper.CloseIdleConnections()
}

// GetNewestBlock returns the newest block in any reply. No later read of this client is older.
func (c *Client) GetNewestBlock() Block { return Block(c.newestBlock.Load()) }

func (c *Client) observeBlock(block Block) {
	for newest := c.GetNewestBlock(); block > newest; newest = c.GetNewestBlock() {
		c.newestBlock.CompareAndSwap(uint64(newest), uint64(block))
	}
}

// Submit submits one operation. Concurrent calls share a request, but not each other's errors.
//
// An error, such as a role that is too low or a ctx that has already ended, means that this call has
// stored nothing. Its result has an empty Status, because an earlier call with the same ID may still
// commit. If ctx ends during the call, the status is [Unknown] and the error is nil.
func (c *Client) Submit(ctx context.Context, operation Operation) (Result, error) {
	return awaitResult(ctx, c.startSubmission(ctx, operation))
}

// SubmitBatch is [Client.Submit] for any number of operations, which are unordered. It always
// returns one result for each. The error is that of the first operation that has one, and all such
// operations have an empty Status.
func (c *Client) SubmitBatch(ctx context.Context, operations []Operation) (results []Result, firstError error) {
	calls := make([]*call[row, Result], len(operations))
	for index, operation := range operations {
		calls[index] = c.startSubmission(ctx, operation)
	}
	for _, call := range calls {
		result, err := awaitResult(ctx, call)
		results, firstError = append(results, result), cmp.Or(firstError, err)
	}
	return results, firstError
}

func (c *Client) startSubmission(ctx context.Context, operation Operation) *call[row, Result] {
	encoded, err := encodeRow(operation)
	if err == nil && ctx.Err() == nil {
		return c.writes.addItem(encoded)
	}
	unsent := &call[row, Result]{err: ctx.Err(), done: make(chan struct{})}
	close(unsent.done)
	if unsent.err != nil {
		unsent.value = encoded.createResult(noStatus, unsent.err)
	} else {
		unsent.value = encoded.createResult(Invalid, err)
	}
	return unsent
}

func awaitResult(ctx context.Context, call *call[row, Result]) (Result, error) {
	if !call.awaitCompletion(ctx) {
		return call.item.createResult(Unknown, ctx.Err()), nil
	}
	return call.value, call.err
}

func (c *Client) submitMerged(calls []*call[row, Result]) {
	ctx, cancel := context.WithTimeout(context.Background(), c.config.Timeout)
	defer cancel()
	c.submitPending(ctx, calls, false)
}

// submitPending sets the outcome of each call. mayApply is whether an earlier attempt may apply.
func (c *Client) submitPending(ctx context.Context, pending []*call[row, Result], mayApply bool) {
	var results []Result
	r := request{path: "/v1/operations", body: encodeBatch(pending), mayApply: mayApply, allowsPartialReply: true}
	r.decodeReply = func(body []byte) (err error) {
		results, err = decodeResults(body, pending)
		return err
	}
	if err := c.transport.sendRequest(ctx, &r); err != nil {
		if bisectAfterError(err, pending, func(half []*call[row, Result]) { c.submitPending(ctx, half, r.mayApply) }) {
			return
		}
		for _, call := range pending {
			if r.mayApply || errors.Is(err, ErrUnavailable) {
				call.setOutcome(call.item.createResult(Unknown, err), nil)
			} else {
				call.setOutcome(call.item.createResult(noStatus, err), err)
			}
		}
		return
	}
	var undecided []*call[row, Result]
	for index, result := range results {
		c.observeBlock(result.Block)
		if result.Status == Unknown {
			undecided = append(undecided, pending[index])
			continue
		}
		if result.Status == Invalid && result.Reason != "" && r.mayApply {
			// A Reason, such as a missing parent, depends on the time of the attempt.
			result.Status, result.Message = Unknown, "an earlier attempt may still apply; last failure: "+result.Reason
		}
		pending[index].setOutcome(result, nil)
	}
	if len(undecided) > 0 {
		sleepInContext(ctx, remainderRetryDelay)
		c.submitPending(ctx, undecided, true)
	}
}

func encodeBatch(calls []*call[row, Result]) []byte {
	body := append(make([]byte, 0, 160*len(calls)), `{"operations":[`...)
	for _, call := range calls {
		body = append(append(body, `{"type":"`...), call.item.typeName...)
		body = append(append(append(body, `",`...), call.item.fields[1:]...), ',')
	}
	return append(body[:len(body)-1], "]}"...)
}

func decodeResults(body []byte, calls []*call[row, Result]) ([]Result, error) {
	reply := struct{ Results []Result }{make([]Result, 0, len(calls))}
	if err := json.Unmarshal(body, &reply); err != nil {
		return nil, err
	}
	if len(reply.Results) != len(calls) {
		return nil, fmt.Errorf("%d results answer %d operations", len(reply.Results), len(calls))
	}
	for index, call := range calls {
		result, expected := &reply.Results[index], call.item
		if result.Status == Invalid {
			// The gateway omits an ID or key that it cannot parse.
			result.ID, result.Key = cmp.Or(result.ID, expected.id), cmp.Or(result.Key, expected.key)
		}
		if result.Status == noStatus || result.ID != expected.id || result.Key != expected.key {
			return nil, fmt.Errorf("the result for %q answers the operation %q", result.ID+result.Key, expected.id+expected.key)
		}
	}
	// Another gateway may reach the nodes that this one does not.
	if !slices.ContainsFunc(reply.Results, func(result Result) bool { return result.Status != Unknown }) {
		return nil, errors.New("every result is unknown")
	}
	return reply.Results, nil
}
