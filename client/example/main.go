// Command example shows the Go client at work. Start a cluster with `drover up`,
// and then:
//
//	go run ./client/example [ADDRESS...]
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/drover-kv/drover/client"
)

func main() {
	addrs := os.Args[1:]
	if len(addrs) == 0 {
		addrs = []string{"127.0.0.1:7400"}
	}
	if err := run(addrs); errors.Is(err, client.ErrUnknown) {
		log.Fatalf("%v; read the keys before trying again", err)
	} else if err != nil {
		log.Fatal(err)
	}
}

func run(addrs []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	db, err := client.Dial(ctx, addrs)
	if err != nil {
		return err
	}
	defer db.Close()

	// The client retries through failures, yet the count goes up exactly once.
	n, err := db.Increment(ctx, []byte("count/shipments"), 1)
	if err != nil {
		return err
	}
	key := fmt.Appendf(nil, "shipment/%06d", n)
	if err := db.Put(ctx, key, []byte("packed")); err != nil {
		return err
	}

	// Of any number of clients that race to dispatch it, one wins.
	won, err := db.CompareAndSet(ctx, key, []byte("packed"), []byte("dispatched"))
	if err != nil {
		return err
	}
	fmt.Printf("dispatched %s: %v\n", key, won)

	// '0' is the byte after '/', so this is every key with the prefix.
	for pair, err := range db.Scan(ctx, []byte("shipment/"), []byte("shipment0"), 0) {
		if err != nil {
			return err
		}
		fmt.Printf("%s is %s\n", pair.Key, pair.Value)
	}
	return nil
}
