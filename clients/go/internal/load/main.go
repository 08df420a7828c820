// The load generator of scripts/measure-libraries: load URL TOKEN CALLER_COUNT CALLS_PER_CALLER
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"mergeledger"
)

const accountCount = 10_000

func main() {
	client, err := mergeledger.NewClient(mergeledger.Config{URLs: os.Args[1:2], Token: os.Args[2]})
	if err != nil {
		log.Fatal(err)
	}
	callerCount, _ := strconv.Atoi(os.Args[3])
	callCount, _ := strconv.Atoi(os.Args[4])
	var group sync.WaitGroup
	group.Add(callerCount)
	startTime := time.Now()
	for range callerCount {
		go func() {
			defer group.Done()
			for range callCount {
				leg := mergeledger.Leg{From: 300 + rand.Uint64N(accountCount-300), To: rand.Uint64N(300), Amount: 1, Asset: 1}
				transfer := mergeledger.Transfer{ID: mergeledger.GenerateID(), Legs: []mergeledger.Leg{leg}}
				if result, err := client.Submit(context.Background(), transfer); result.Status != mergeledger.Committed {
					log.Fatal(result, err)
				}
			}
		}()
	}
	group.Wait()
	fmt.Println(time.Since(startTime).Seconds())
}
