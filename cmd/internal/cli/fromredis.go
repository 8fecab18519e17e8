package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/drover-kv/drover/internal/backup/fromredis"
	"github.com/drover-kv/drover/internal/base/version"
)

// copyFromRedis completes and runs c.
func copyFromRedis(ctx context.Context, t *Target, url string, asJSON bool, c fromredis.Copy) (err error) {
	c.From, err = fromredis.Open(url)
	if err != nil {
		return fmt.Errorf("--from: %w", err)
	}
	defer c.From.Close()
	c.To, err = t.router(ctx)
	if err != nil {
		return err
	}
	defer c.To.Close()
	admin, err := t.Admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	status, err := Ask(ctx, admin.Status)
	if err != nil {
		return err
	}
	c.Collections = status.Version >= version.Collections
	began, display := time.Now(), newProgressDisplay(asJSON)
	c.Report = display.show
	r, err := c.Run(ctx)
	display.spinner.stop()
	if err != nil {
		return err
	} else if asJSON {
		return PrintJSON(stdout, r)
	}
	fmt.Fprintf(stdout, "Copied %s keys (%s) from %s in %v.\n", humanize.Comma(r.Keys), size(r.Bytes), c.From.Name, time.Since(began).Round(10*time.Millisecond))
	if r.Present > 0 {
		fmt.Fprintf(stdout, "Keys that the cluster had already, and that keep their values: %s.\n", humanize.Comma(r.Present))
	}
	if len(r.LeftOut) > 0 {
		fmt.Fprintf(stdout, "Keys left out: %v.\n", r.LeftOut)
	}
	if len(r.OtherDatabases) > 0 {
		fmt.Fprintf(stdout, "The source also has keys in %s. To copy a database, end the URL with its number, as in /1.\n", strings.Join(r.OtherDatabases, ", "))
	}
	return nil
}
