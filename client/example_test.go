package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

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
