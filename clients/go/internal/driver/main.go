// The driver of the conformance suite. clients/conformance/drivers.py describes its protocol.
package main

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log"
	"os"
	"sync"
	"time"

	"mergeledger"
)

type command struct {
	Method    string
	Operation json.RawMessage
	Account   uint64 `json:",string"`
	ID        string
	CreatedAt int64 `json:"created_at"`
	Key       string
	Reference string
	Cursor    string
	Block     mergeledger.Block
	Limit     int
	// Partition has the index and the count.
	Partition [2]int
}

func decodeStrictly[Value mergeledger.Operation](data []byte) mergeledger.Operation {
	var operation Value
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	checkError(decoder.Decode(&operation))
	return operation
}

func decodeOperation(data []byte) mergeledger.Operation {
	var fields map[string]json.RawMessage
	checkError(json.Unmarshal(data, &fields))
	decode := map[string]func([]byte) mergeledger.Operation{
		`"transfer"`:       decodeStrictly[mergeledger.Transfer],
		`"mint"`:           decodeStrictly[mergeledger.Mint],
		`"burn"`:           decodeStrictly[mergeledger.Burn],
		`"sweep"`:          decodeStrictly[mergeledger.Sweep],
		`"hold"`:           decodeStrictly[mergeledger.Hold],
		`"capture"`:        decodeStrictly[mergeledger.Capture],
		`"void"`:           decodeStrictly[mergeledger.Void],
		`"refund"`:         decodeStrictly[mergeledger.Refund],
		`"create_account"`: decodeStrictly[mergeledger.CreateAccount],
		`"update_account"`: decodeStrictly[mergeledger.UpdateAccount],
		`"cancel"`:         decodeStrictly[mergeledger.Cancel],
	}[string(fields["type"])]
	delete(fields, "type")
	data, err := json.Marshal(fields)
	checkError(err)
	return decode(data)
}

func runCommand(client *mergeledger.Client, c command) (any, error) {
	ctx := context.Background()
	switch c.Method {
	case "derive_id":
		return mergeledger.DeriveID(c.CreatedAt, c.Key)
	case "generate_id":
		return mergeledger.GenerateID(), nil
	case "submit":
		result, err := client.Submit(ctx, decodeOperation(c.Operation))
		// Callers check the status, so the suite must see one that accompanies an error.
		if result.Status != "" {
			return result, nil
		}
		return nil, err
	case "get_account":
		return client.GetAccount(ctx, c.Account)
	case "get_payment":
		return client.GetPayment(ctx, c.ID)
	case "list_settlements":
		return client.ListSettlements(ctx, c.ID)
	case "list_assets":
		return client.ListAssets(ctx)
	case "list_entries":
		return client.ListEntries(ctx, c.Account, mergeledger.EntryQuery{Cursor: c.Cursor, Limit: c.Limit})
	case "get_balance":
		return client.GetBalance(ctx, c.Account, mergeledger.BalanceQuery{AtBlock: c.Block})
	case "find_payments":
		page, err := client.FindPayments(ctx, c.Reference, "")
		return page.Payments, err
	case "read_feed":
		return client.ReadFeed(ctx, mergeledger.FeedQuery{
			Cursor: c.Cursor, FromBlock: c.Block, Limit: c.Limit, Partition: c.Partition[0], PartitionCount: c.Partition[1],
		})
	}
	panic("unknown method " + c.Method)
}

func encodeOutcome(value any, err error) map[string]any {
	var rejection *mergeledger.APIError
	switch {
	case errors.As(err, &rejection):
		return map[string]any{"error": rejection.Code}
	case errors.Is(err, mergeledger.ErrUnavailable):
		return map[string]any{"error": "unavailable"}
	case err != nil:
		return map[string]any{"error": err.Error()}
	}
	return map[string]any{"value": value}
}

func createClient(text string) *mergeledger.Client {
	var options struct {
		URLs           []string
		Token          string
		Timeout        float64
		AttemptTimeout float64 `json:"attempt_timeout"`
		CAFile         string  `json:"ca_file"`
		MonotonicReads bool    `json:"monotonic_reads"`
	}
	checkError(json.Unmarshal([]byte(text), &options))
	config := mergeledger.Config{
		URLs:           options.URLs,
		Token:          options.Token,
		Timeout:        time.Duration(options.Timeout * float64(time.Second)),
		AttemptTimeout: time.Duration(options.AttemptTimeout * float64(time.Second)),
		MonotonicReads: options.MonotonicReads,
	}
	if options.CAFile != "" {
		authority, err := os.ReadFile(options.CAFile)
		checkError(err)
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM(authority)
	}
	client, err := mergeledger.NewClient(config)
	checkError(err)
	return client
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	client, decoder := createClient(os.Args[1]), json.NewDecoder(os.Stdin)
	defer client.Close()
	for decoder.More() {
		var commands []command
		checkError(decoder.Decode(&commands))
		outcomes := make([]map[string]any, len(commands))
		var group sync.WaitGroup
		group.Add(len(commands))
		for index, c := range commands {
			go func() {
				defer group.Done()
				outcomes[index] = encodeOutcome(runCommand(client, c))
			}()
		}
		group.Wait()
		checkError(json.NewEncoder(os.Stdout).Encode(outcomes))
	}
}
