package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/backup/fromredis"
	"github.com/drover-kv/drover/internal/backup/job"
	"github.com/drover-kv/drover/internal/base/wire"
)

// checkPrefixFlags refuses an empty prefix, which a script's unset variable would give.
func checkPrefixFlags(cmd *cobra.Command) error {
	for _, name := range []string{"prefix", "into"} {
		switch f := cmd.Flag(name); {
		case !f.Changed:
		case f.Value.String() == "" || len(f.Value.String()) > wire.MaxKeyBytes:
			return fmt.Errorf("--%s must have from 1 to %d bytes", name, wire.MaxKeyBytes)
		case !cmd.Flag("prefix").Changed:
			return errors.New("--into needs --prefix")
		case fromredis.IsURL(cmd.Flag("from").Value.String()):
			return errors.New("--prefix is only for a backup")
		}
	}
	return nil
}

func restorePrefix(ctx context.Context, cfg job.Config, p job.Prefix) (summary any, outcome string, _ error) {
	r, err := job.RestorePrefix(ctx, cfg, p)
	if err != nil {
		return nil, "", err
	}
	outcome = caveat(r.Backup)
	if r.Resumed {
		outcome += "Resumed an unfinished restore. The counts are of the rest.\n"
	}
	if r.Kept > 0 {
		outcome += fmt.Sprintf("%s keys were in the cluster, and have stayed as they were.\n", humanize.Comma(r.Kept))
	}
	if r.Expired > 0 {
		outcome += fmt.Sprintf("%s keys had expired, and were left out.\n", humanize.Comma(r.Expired))
	}
	return r, outcome + fmt.Sprintf("Restored %s keys under %q from the backup of %s", humanize.Comma(r.Keys), p.Into, r.Backup.Began.Format(time.RFC3339)), nil
}
