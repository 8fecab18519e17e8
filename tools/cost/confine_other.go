//go:build !linux

package main

import (
	"context"
	"fmt"
)

func runConfined(context.Context, []string) error {
	fmt.Println("Nothing is counted: that takes Linux.")
	return nil
}
