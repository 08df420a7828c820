package mergeledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"
	"unicode/utf8"
)

// GetAccount reads one account, which is nil if it does not exist. Concurrent calls share a request.
func (c *Client) GetAccount(ctx context.Context, id uint64) (*Account, error) {
	return c.accountReads.addItem(id).awaitValue(ctx)
}

// GetPayment looks up an operation. Nil is not a refusal: the operation may still commit.
// Concurrent calls share a request.
func (c *Client) GetPayment(ctx context.Context, id string) (*Payment, error) {
	return c.lookups.addItem(id).awaitValue(ctx)
}

type lookupRequest struct {
	IDs      []string `json:"ids"`
	MinBlock Block    `json:"min_block,omitzero"`
}

// GetAccounts reads up to 10,000 accounts at one block. A missing account is nil.
func (c *Client) GetAccounts(ctx context.Context, ids []uint64) ([]*Account, error) {
	lookup := lookupRequest{IDs: make([]string, len(ids))}
	for index, id := range ids {
		lookup.IDs[index] = strconv.FormatUint(id, 10)
	}
	if c.config.MonotonicReads {
		lookup.MinBlock = c.GetNewestBlock()
	}
	var reply struct {
		Accounts []Account
		Block    Block
	}
	if err := c.sendLookup(ctx, request{path: "/v1/accounts/lookup"}, lookup, &reply); err != nil {
		return nil, err
	}
	c.observeBlock(reply.Block)
	return orderByID(ids, reply.Accounts, func(account *Account) uint64 { return account.ID }), nil
}

// GetPayments is [Client.GetPayment] for up to 10,000 IDs.
func (c *Client) GetPayments(ctx context.Context, ids []string) ([]*Payment, error) {
	payments, _, err := c.lookUpPayments(ctx, ids, false)
	return payments, err
}

// lookUpPayments also returns the unanswered IDs, for which nil does not mean that they are missing.
func (c *Client) lookUpPayments(ctx context.Context, ids []string, allowsPartialReply bool) ([]*Payment, []string, error) {
	// JSON would turn invalid UTF-8 into another ID. Such an ID stays empty, which the gateway rejects.
	lookup := lookupRequest{IDs: make([]string, len(ids))}
	for index, id := range ids {
		if utf8.ValidString(id) {
			lookup.IDs[index] = id
		}
	}
	var reply struct {
		Payments   []Payment
		Unanswered []string
	}
	r := request{path: "/v1/payments/lookup", allowsPartialReply: allowsPartialReply}
	if err := c.sendLookup(ctx, r, lookup, &reply); err != nil {
		return nil, nil, err
	}
	for index := range reply.Payments {
		c.observeBlock(reply.Payments[index].Block)
	}
	return orderByID(ids, reply.Payments, func(payment *Payment) string { return payment.ID }), reply.Unanswered, nil
}

// ListSettlements reads the remainders and settlements of a payment.
func (c *Client) ListSettlements(ctx context.Context, paymentID string) (list SettlementList, err error) {
	err = c.readPath(ctx, "/v1/payments/"+deriveUUID(paymentID)+"/settlements", nil, 0, &list)
	c.observeBlock(list.Block)
	return list, err
}

// A FeedQuery selects a page of the feed. A zero field is the server's default.
type FeedQuery struct {
	// Cursor is the previous page's NextCursor. Without it, the feed starts at FromBlock.
	Cursor    string
	FromBlock Block
	Limit     int
	// WaitSeconds is how long to wait if there is no new operation, at most 25.
	WaitSeconds int
	// Each of PartitionCount readers sets its own Partition, from 0, and keeps its own cursor.
	Partition, PartitionCount int
}

// ReadFeed reads a page of all outcomes. Store NextCursor in one transaction with your own effects,
// to process each operation exactly once.
func (c *Client) ReadFeed(ctx context.Context, query FeedQuery) (page FeedPage, err error) {
	parameters := encodeParameters(map[string]any{"cursor": query.Cursor, "limit": query.Limit, "wait": query.WaitSeconds})
	if query.Cursor == "" && query.FromBlock != 0 {
		parameters.Set("from_block", fmt.Sprint(query.FromBlock))
	}
	if query.Partition != 0 || query.PartitionCount != 0 {
		parameters.Set("partition", strconv.Itoa(query.Partition))
		parameters.Set("partition_count", strconv.Itoa(query.PartitionCount))
	}
	err = c.readPath(ctx, "/v1/feed", parameters, time.Duration(max(query.WaitSeconds, 0))*time.Second, &page)
	c.observeBlock(page.Block)
	for index := range page.Operations {
		c.observeBlock(page.Operations[index].Block)
	}
	return page, err
}

// An EntryQuery selects a page of entries. ToTime is excluded, and the other bounds are included.
// A zero field is the server's default.
type EntryQuery struct {
	Cursor             string
	Limit              int
	FromBlock, ToBlock Block
	FromTime, ToTime   time.Time
}

// ListEntries reads a page of an account's entries, newest first. The cluster needs an indexer.
func (c *Client) ListEntries(ctx context.Context, account uint64, query EntryQuery) (page EntryPage, err error) {
	parameters := encodeParameters(map[string]any{
		"cursor": query.Cursor, "limit": query.Limit, "from_block": query.FromBlock,
		"to_block": query.ToBlock, "from_time": query.FromTime, "to_time": query.ToTime,
	})
	err = c.readPath(ctx, fmt.Sprintf("/v1/accounts/%d/entries", account), parameters, 0, &page)
	c.observeBlock(page.Block)
	return page, err
}

// A BalanceQuery selects the balance after AtBlock, or before AtTime. The default is the present.
type BalanceQuery struct {
	AtBlock Block
	AtTime  time.Time
}

// GetBalance reads a past balance. The cluster needs an indexer.
func (c *Client) GetBalance(ctx context.Context, account uint64, query BalanceQuery) (int64, error) {
	var reply struct {
		Balance int64 `json:"balance,string"`
		Block   Block
	}
	parameters := encodeParameters(map[string]any{"at_block": query.AtBlock, "at_time": query.AtTime})
	err := c.readPath(ctx, fmt.Sprintf("/v1/accounts/%d/balance", account), parameters, 0, &reply)
	c.observeBlock(reply.Block)
	return reply.Balance, err
}

// FindPayments reads a page of the payments with a reference, newest first. The first page has an
// empty cursor. The cluster needs an indexer.
func (c *Client) FindPayments(ctx context.Context, reference, cursor string) (page PaymentPage, err error) {
	parameters := encodeParameters(map[string]any{"reference": reference, "cursor": cursor})
	err = c.readPath(ctx, "/v1/payments", parameters, 0, &page)
	c.observeBlock(page.Block)
	return page, err
}

// ListAssets reads the registered assets.
func (c *Client) ListAssets(ctx context.Context) ([]Asset, error) {
	var reply struct{ Assets []Asset }
	err := c.readPath(ctx, "/v1/assets", nil, 0, &reply)
	return reply.Assets, err
}

func (c *Client) sendLookup(ctx context.Context, r request, lookup lookupRequest, reply any) (err error) {
	if len(lookup.IDs) == 0 {
		return nil
	}
	if r.body, err = json.Marshal(lookup); err != nil {
		return err
	}
	return c.sendRead(ctx, r, reply)
}

func (c *Client) readPath(ctx context.Context, path string, parameters url.Values, wait time.Duration, reply any) error {
	return c.sendRead(ctx, request{path: path + "?" + parameters.Encode(), wait: wait}, reply)
}

func (c *Client) sendRead(ctx context.Context, r request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout+r.wait)
	defer cancel()
	r.decodeReply = func(body []byte) error { return json.Unmarshal(body, reply) }
	err := c.transport.sendRequest(ctx, &r)
	if rejection := (*APIError)(nil); errors.As(err, &rejection) {
		c.observeBlock(rejection.Block)
	}
	return err
}

func (c *Client) readMergedAccounts(calls []*call[uint64, *Account]) {
	readMerged(context.Background(), calls, func(ctx context.Context, ids []uint64) ([]*Account, []uint64, error) {
		accounts, err := c.GetAccounts(ctx, ids)
		return accounts, nil, err
	})
}

func (c *Client) readMergedPayments(calls []*call[string, *Payment]) {
	ctx, cancel := context.WithTimeout(context.Background(), c.config.Timeout)
	defer cancel()
	readMerged(ctx, calls, func(ctx context.Context, ids []string) ([]*Payment, []string, error) {
		return c.lookUpPayments(ctx, ids, true)
	})
}

// readMerged sets the outcome of each call. It reads the IDs again that readValues reports as unanswered.
func readMerged[ID comparable, Value any](ctx context.Context, calls []*call[ID, Value], readValues func(context.Context, []ID) (values []Value, unanswered []ID, err error)) {
	ids := make([]ID, len(calls))
	for index, call := range calls {
		ids[index] = call.item
	}
	values, unanswered, err := readValues(ctx, ids)
	if bisectAfterError(err, calls, func(half []*call[ID, Value]) { readMerged(ctx, half, readValues) }) {
		return
	}
	if err != nil {
		values = make([]Value, len(calls))
	}
	isUnanswered := make(map[ID]bool, len(unanswered))
	for _, id := range unanswered {
		isUnanswered[id] = true
	}
	var pending []*call[ID, Value]
	for index, call := range calls {
		if isUnanswered[call.item] {
			pending = append(pending, call)
		} else {
			call.setOutcome(values[index], err)
		}
	}
	if len(pending) > 0 {
		sleepInContext(ctx, remainderRetryDelay)
		readMerged(ctx, pending, readValues)
	}
}

// orderByID gives each position its own value, because callers may repeat an ID and change the
// result. The reply repeats a value as often as the request has its ID.
func orderByID[ID comparable, Value any](ids []ID, values []Value, getID func(*Value) ID) []*Value {
	unassigned := make(map[ID][]*Value, len(values))
	for index := range values {
		id := getID(&values[index])
		unassigned[id] = append(unassigned[id], &values[index])
	}
	ordered := make([]*Value, len(ids))
	for position, id := range ids {
		if copies := unassigned[id]; len(copies) > 0 {
			ordered[position], unassigned[id] = copies[0], copies[1:]
		}
	}
	return ordered
}

// encodeParameters omits zero values.
func encodeParameters(values map[string]any) url.Values {
	parameters := url.Values{}
	for name, value := range values {
		if instant, isTime := value.(time.Time); isTime {
			if !instant.IsZero() {
				parameters.Set(name, instant.Format(time.RFC3339Nano))
			}
		} else if value != "" && value != 0 && value != Block(0) {
			parameters.Set(name, fmt.Sprint(value))
		}
	}
	return parameters
}
