package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/drover-kv/drover/client"
)

func Example() {
	ctx := context.Background()
	db, err := client.Dial(ctx, []string{"127.0.0.1:7400"})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()

	switch left, err := db.Increment(ctx, []byte("stock/pallets"), -1); {
	case err == nil:
		fmt.Println(left, "pallets left")
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("a pallet may have been taken: count them before trying again")
	default:
		fmt.Println("no pallet was taken:", err)
	}
}

// One goroutine stores a million values, with up to 4,096 writes in flight.
func ExampleClient_Start() {
	db, err := client.Dial(context.Background(), []string{"127.0.0.1:7400"})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()

	var writes sync.WaitGroup
	inFlight := make(chan struct{}, 4096)
	for i := range 1_000_000 {
		key := fmt.Appendf(nil, "pallet/%07d", i)
		inFlight <- struct{}{}
		writes.Add(1)
		db.Start(client.Put(key, []byte("in stock")), 10*time.Second, func(_ client.Result, err error) {
			if err != nil {
				log.Printf("%s: %v", key, err)
			}
			<-inFlight
			writes.Done()
		})
	}
	writes.Wait()
}
