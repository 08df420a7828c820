package mergeledger

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	maxMergedCallCount = 5000
	// A new batch collects calls for this long per batch in flight. A lone call is sent at once.
	delayPerActiveBatch = time.Millisecond
)

// A call is one caller's part of a batch.
type call[Item, Value any] struct {
	item  Item
	value Value
	err   error
	// done is closed once value or err is set.
	done chan struct{}
}

func (c *call[Item, Value]) setOutcome(value Value, err error) {
	c.value, c.err = value, err
	close(c.done)
}

type batch[Item, Value any] struct {
	calls []*call[Item, Value]
}

// A batcher merges concurrent calls. No call joins a batch that has started, so a read is never
// older than its call.
type batcher[Item, Value any] struct {
	// handleBatch calls setOutcome once for each call.
	handleBatch func([]*call[Item, Value])

	mutex       sync.Mutex
	openBatch   *batch[Item, Value]
	activeCount int
}

func (b *batcher[Item, Value]) addItem(item Item) *call[Item, Value] {
	added := &call[Item, Value]{item: item, done: make(chan struct{})}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openBatch == nil || len(b.openBatch.calls) == maxMergedCallCount {
		b.openBatch = &batch[Item, Value]{}
		go b.sendBatch(b.openBatch, time.Duration(b.activeCount)*delayPerActiveBatch)
		b.activeCount++
	}
	b.openBatch.calls = append(b.openBatch.calls, added)
	return added
}

func (b *batcher[Item, Value]) sendBatch(current *batch[Item, Value], delay time.Duration) {
	time.Sleep(delay)
	b.mutex.Lock()
	if b.openBatch == current {
		b.openBatch = nil
	}
	b.mutex.Unlock()
	b.handleBatch(current.calls)
	b.mutex.Lock()
	b.activeCount--
	b.mutex.Unlock()
}

// awaitValue returns ctx.Err() once ctx ends. The batch continues for its other calls.
func (c *call[Item, Value]) awaitValue(ctx context.Context) (value Value, err error) {
	if !c.awaitCompletion(ctx) {
		return value, ctx.Err()
	}
	return c.value, c.err
}

// awaitCompletion reports false if ctx ends before value or err is set.
func (c *call[Item, Value]) awaitCompletion(ctx context.Context) bool {
	select {
	case <-c.done:
	case <-ctx.Done():
		select {
		case <-c.done:
		default:
			return false
		}
	}
	return true
}

// bisectAfterError runs handleHalf concurrently on both halves of calls if one row can have caused
// err, and reports whether it did. So only the rows that cause an error get it.
func bisectAfterError[Call any](err error, calls []Call, handleHalf func([]Call)) bool {
	statuses := []int{http.StatusBadRequest, http.StatusForbidden, http.StatusRequestEntityTooLarge}
	var rejection *APIError
	if len(calls) < 2 || !errors.As(err, &rejection) || !slices.Contains(statuses, rejection.Status) {
		return false
	}
	done := make(chan struct{})
	go func() {
		handleHalf(calls[:len(calls)/2])
		close(done)
	}()
	handleHalf(calls[len(calls)/2:])
	<-done
	return true
}
