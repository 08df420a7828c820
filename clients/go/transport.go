package mergeledger

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	firstBackoff = 50 * time.Millisecond
	maxBackoff   = time.Second
	// A partial reply is due after this part of an attempt's time. The rest is for its transfer.
	partialReplyTimeRatio = 0.8
	// A longer body uses HTTP/1.1, and so a connection of its own. All streams of HTTP/2 share one
	// TCP window, which limits their uploads on a long link, and delays the small requests among them.
	maxMultiplexedBodyBytes = 256 << 10
)

// A transport sends idempotent requests, with retries and failover.
type transport struct {
	urls           []string
	urlIndex       atomic.Int64
	authorization  string
	attemptTimeout time.Duration
	roundTripper   *http.Transport
	// bulkRoundTripper sends the bodies above maxMultiplexedBodyBytes.
	bulkRoundTripper *http.Transport
}

type request struct {
	path string
	// body is nil for a GET.
	body []byte
	// wait extends the timeout of each attempt, for long polling.
	wait time.Duration
	// allowsPartialReply asks for the results so far, shortly before the attempt's timeout.
	allowsPartialReply bool
	// decodeReply gets the body of a reply with status 200. Its error causes a retry.
	decodeReply func([]byte) error
	// mayApply is set once an attempt has an unknown outcome.
	mayApply bool
}

func newTransport(config Config) (*transport, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("URLs must have at least one entry")
	}
	token := strings.TrimSpace(config.Token)
	if strings.ContainsFunc(token, func(character rune) bool { return character < ' ' || character > '~' }) {
		return nil, errors.New("Token must consist of printable ASCII characters")
	}
	t := &transport{
		authorization:    "Bearer " + token,
		attemptTimeout:   config.AttemptTimeout,
		roundTripper:     newRoundTripper(config, true),
		bulkRoundTripper: newRoundTripper(config, false),
	}
	for _, text := range config.URLs {
		parts, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		isLoopback := parts.Hostname() == "localhost" || net.ParseIP(parts.Hostname()).IsLoopback()
		if parts.Scheme != "https" && (parts.Scheme != "http" || !isLoopback) {
			return nil, fmt.Errorf("URLs has %q; use https://, or http:// on loopback", parts.Redacted())
		}
		t.urls = append(t.urls, strings.TrimRight(text, "/"))
	}
	t.urlIndex.Store(rand.Int64N(int64(len(t.urls))))
	return t, nil
}

func newRoundTripper(config Config, allowsHTTP2 bool) *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: config.Timeout}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: config.RootCAs},
		TLSHandshakeTimeout: config.AttemptTimeout,
		ForceAttemptHTTP2:   allowsHTTP2,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: config.AttemptTimeout, PingTimeout: config.AttemptTimeout},
		MaxConnsPerHost:     256,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     time.Minute,
	}
}

// sendRequest retries until a gateway answers or ctx ends. It gives up at once if no gateway has a
// trusted certificate.
func (t *transport) sendRequest(ctx context.Context, r *request) error {
	failure := errors.New("no attempt was made")
	retryTimes := make([]time.Time, len(t.urls))
	index, untrustedCount := t.urlIndex.Load(), 0
	for backoff := firstBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		nextIndex := (index + 1) % int64(len(t.urls))
		response, body, err := t.sendAttempt(ctx, t.urls[index], r)
		var untrusted *tls.CertificateVerificationError
		switch {
		case err != nil:
			if errors.As(err, &untrusted) {
				if untrustedCount++; untrustedCount == len(t.urls) {
					return fmt.Errorf("%s: %w; check RootCAs", t.urls[index], err)
				}
			}
			if !errors.Is(ctx.Err(), context.Canceled) {
				t.urlIndex.CompareAndSwap(index, nextIndex)
			}
		case response.StatusCode == http.StatusOK:
			if err = r.decodeReply(body); err == nil {
				t.urlIndex.Store(index)
				return nil
			}
			r.mayApply = true
		default:
			rejection := &APIError{}
			if json.Unmarshal(body, rejection) != nil {
				rejection.Code, rejection.Detail = "not_json", string(body[:min(len(body), 200)])
			}
			rejection.Status, err = response.StatusCode, rejection
			// 408 and 429 have submitted nothing. 501 means that the cluster has no indexer.
			if rejection.Status < 300 || (rejection.Status >= 500 && rejection.Status != http.StatusNotImplemented) {
				r.mayApply = true
			} else if rejection.Status != http.StatusRequestTimeout && rejection.Status != http.StatusTooManyRequests {
				return rejection
			}
			seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
			retryTimes[index] = time.Now().Add(time.Duration(seconds) * time.Second)
		}
		if untrusted == nil {
			untrustedCount = 0
		}
		failure, index = fmt.Errorf("%s: %v", t.urls[index], err), nextIndex
		sleepInContext(ctx, max(backoff/2+rand.N(backoff/2), time.Until(retryTimes[index])))
	}
	return fmt.Errorf("%w (%w); last failure: %v", ErrUnavailable, ctx.Err(), failure)
}

func (t *transport) sendAttempt(ctx context.Context, baseURL string, r *request) (*http.Response, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, t.attemptTimeout+r.wait)
	defer cancel()
	var hasConnection, isReused atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		hasConnection.Store(true)
		isReused.Store(info.Reused)
	}}
	method := http.MethodPost
	if r.body == nil {
		method = http.MethodGet
	}
	attempt, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), method, baseURL+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, nil, err
	}
	attempt.Header = http.Header{"Authorization": {t.authorization}, "Content-Type": {"application/json"}}
	if deadline, _ := ctx.Deadline(); r.allowsPartialReply {
		seconds := math.Round(1000*partialReplyTimeRatio*time.Until(deadline).Seconds()) / 1000
		attempt.Header.Set("Prefer", "wait="+strconv.FormatFloat(seconds, 'f', -1, 64))
	}
	// With GetBody, RoundTrip resends a request after REFUSED_STREAM or GOAWAY without reporting it.
	// HAProxy sends REFUSED_STREAM also for a request that it has forwarded.
	attempt.GetBody = nil
	roundTripper := t.roundTripper
	if len(r.body) > maxMultiplexedBodyBytes {
		roundTripper = t.bulkRoundTripper
	}
	var body []byte
	response, err := roundTripper.RoundTrip(attempt)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	// After a load balancer's failover, the other idle connections are silent too.
	if err != nil && isReused.Load() && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		roundTripper.CloseIdleConnections()
	}
	r.mayApply = r.mayApply || (err != nil && hasConnection.Load())
	return response, body, err
}

func sleepInContext(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
