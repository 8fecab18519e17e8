package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/bucket"
	"github.com/drover-kv/drover/internal/backup/fromredis"
	"github.com/drover-kv/drover/internal/backup/job"
)

func init() { register(backupCommand(), restoreCommand()) }

const backupPlaces = `The nodes read and write the files, not this command. So file:///DIR must be the
same shared directory on every node, and for s3://BUCKET/PREFIX each node needs
credentials in its own environment, such as AWS_ACCESS_KEY_ID.`

func backupCommand() *cobra.Command {
	var perKey bool
	cmd := &cobra.Command{
		Use:   "backup --to URL",
		Short: "Copy all keys to a shared directory or to S3, while the cluster serves",
		Long: `Copy all keys to a shared directory or to S3, while the cluster serves.

The backup has all keys as of one instant, so a restore tears no transaction. Writes
pause for a few milliseconds at that instant. If a node restarts before it has written
its share, the backup starts again. It is paced like moves: see move-rate in "drover set".

` + backupPlaces,
		Example: "  drover backup --to file:///mnt/backups/$(date +%F)\n  drover backup --to s3://my-bucket/drover/$(date +%F)",
	}
	// This gains a backup that outlasts restarts and holds no write: in six runs the slowest write took 16 to 42 ms, against 16 to 104.
	// It is off because a restore may then have part of a transaction. Turn it on if nodes restart too often for a backup
	// to end, or if no client uses transactions. See journal/decisions/backup-of-one-instant.md.
	cmd.Flags().BoolVar(&perKey, "per-key", false, "read each key at a moment of its own: no restart starts the backup again, but a restore may tear transactions, and the backup fails if a large Redis collection changes")
	return jobCommand(cmd, TargetFlags(cmd), "to", func(ctx context.Context, cfg job.Config) (any, string, error) {
		m, err := job.Backup(ctx, cfg, perKey)
		if err != nil {
			return nil, "", err
		}
		outcome := fmt.Sprintf("Backed up %s to %s", contents(m), cfg.URL)
		if m.Instant.IsZero() && !perKey {
			outcome = "Until `drover upgrade finish`, a backup is not one instant: each key was read at a moment of its own.\n" + outcome
		}
		return m.Summary, outcome, nil
	})
}

func restoreCommand() *cobra.Command {
	var checkOnly, dismiss bool
	var fromRedis fromredis.Copy
	var prefix job.Prefix
	cmd := &cobra.Command{
		Use:   "restore --from URL",
		Short: "Load a backup or a running Redis into an empty cluster, or a prefix into any",
		Long: `Load a backup into an empty cluster, of any size.

An incomplete or damaged backup is refused before anything is written. If the restore
is interrupted, the same command resumes it. Clients are refused until it has finished.

With --prefix it loads only the keys that begin so, into a cluster that goes on serving.
Without --add, clients are kept out of its target until it ends.
It changes no key that exists. To undo a mistake, restore --into another prefix, and compare.
A restore of a prefix with --add cannot be resumed: give it up with --dismiss.

From redis://HOST:PORT, this command itself copies the keys and their times to live.
Stop the writers first. The password may be in the URL or in REDISCLI_AUTH.

` + backupPlaces,
		Example: "  drover restore --from s3://my-bucket/drover/2027-01-05\n  drover restore --from file:///mnt/backups/2027-01-05 --check\n  drover restore --from file:///mnt/backups/2027-01-05 --prefix stock/ --into undo/\n  drover restore --from redis://cache.example.com:6379",
	}
	t := TargetFlags(cmd)
	jobCommand(cmd, t, "from", func(ctx context.Context, cfg job.Config) (any, string, error) {
		if prefix.From != "" {
			prefix.Into, prefix.Add = cmp.Or(prefix.Into, prefix.From), fromRedis.Add
			return restorePrefix(ctx, cfg, prefix)
		} else if checkOnly {
			m, err := job.Check(ctx, cfg)
			if err != nil {
				return nil, "", err
			}
			return m.Summary, caveat(m.Summary) + fmt.Sprintf("The backup of %s is sound. Checked %s", m.Began.Format(time.RFC3339), contents(m)), nil
		}
		r, err := job.Restore(ctx, cfg)
		if err != nil {
			return nil, "", err
		}
		outcome := fmt.Sprintf("Restored %s from the backup of %s", contents(r.Manifest), r.Began.Format(time.RFC3339))
		if r.Expired > 0 {
			outcome += fmt.Sprintf(", less %s that had expired,", humanize.Comma(r.Expired))
		}
		if r.Skipped > 0 {
			outcome = fmt.Sprintf("Resumed after %d of %d parts. %s", r.Skipped, len(r.Parts), outcome)
		}
		return r.Outcome(), caveat(r.Summary) + outcome, nil
	})
	cmd.Flags().BoolVar(&checkOnly, "check", false, "only read and check the backup; any cluster can do that")
	cmd.Flags().BoolVar(&dismiss, "dismiss", false, "give up an unfinished restore, and let clients use the keys that it has loaded")
	// These two gain an import that would otherwise be refused. They are off because the cluster is then no exact copy of the source.
	// Turn them on to join several sources, or once the keys that are left out are known to be needless. See journal/decisions/buckets-and-imports.md.
	cmd.Flags().BoolVar(&fromRedis.Add, "add", false, "from Redis, or with --prefix: allow a target that has keys, and copy those that it lacks")
	cmd.Flags().BoolVar(&fromRedis.SkipUnsupported, "skip-unsupported", false, "from Redis: leave out the keys that Drover cannot hold, such as those that are too large")
	cmd.Flags().StringVar((*string)(&prefix.From), "prefix", "", "restore only the keys that begin with `PREFIX`, while the cluster serves")
	cmd.Flags().StringVar((*string)(&prefix.Into), "into", "", "give those keys this `PREFIX` in place of their own")
	cmd.MarkFlagsMutuallyExclusive("prefix", "check")
	cmd.MarkFlagsMutuallyExclusive("prefix", "dismiss")
	cmd.Flag("from").Usage += "; or redis://HOST:PORT"
	cmd.MarkFlagsMutuallyExclusive("dismiss", "from")
	cmd.MarkFlagsMutuallyExclusive("dismiss", "check")
	cmd.MarkFlagsMutuallyExclusive("dismiss", "json")
	load := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := checkPrefixFlags(cmd); err != nil {
			return UsageError(cmd, err)
		}
		switch url := cmd.Flag("from").Value.String(); {
		case dismiss:
			return dismissRestore(cmd.Context(), t)
		case fromredis.IsURL(url) && checkOnly:
			return UsageError(cmd, errors.New("--check is only for a backup"))
		case fromredis.IsURL(url):
			return copyFromRedis(cmd.Context(), t, url, cmd.Flag("json").Value.String() == "true", fromRedis)
		case fromRedis.Add && prefix.From == "" || fromRedis.SkipUnsupported:
			return UsageError(cmd, errors.New("--add and --skip-unsupported are only for --from redis://HOST:PORT, and --add also for --prefix"))
		}
		return load(cmd, args)
	}
	return cmd
}

func dismissRestore(ctx context.Context, t *Target) error {
	admin, err := t.Admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	status, err := Ask(ctx, admin.Status)
	if err != nil {
		return err
	}
	if err := job.Dismiss(ctx, job.Config{Status: status, Dial: t.Dial, Report: func(job.Progress) {}}); err != nil {
		return err
	}
	fmt.Fprintln(stdout, "No restore is unfinished, and clients are served. Keys that were loaded have stayed.")
	return nil
}

// caveat returns a line about a backup that is not one instant.
func caveat(m archive.Summary) string {
	if m.Instant.IsZero() {
		return "This backup is not one instant: each key was read at a moment of its own.\n"
	}
	return ""
}

func contents(m *archive.Manifest) string {
	return fmt.Sprintf("%s keys (%s)", humanize.Comma(m.Keys), size(m.Bytes))
}

// jobCommand completes cmd as one that works on the backup that urlFlag names. run returns
// a summary for --json, and the start of a sentence that says what was done.
func jobCommand(cmd *cobra.Command, t *Target, urlFlag string, run func(context.Context, job.Config) (any, string, error)) *cobra.Command {
	var url string
	var asJSON bool
	cmd.Flags().StringVar(&url, urlFlag, "", "the backup's `URL`: file:///DIR or s3://BUCKET/PREFIX")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print only the backup's summary, as JSON")
	cmd.Args = ArgCount(0)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if url == "" {
			return UsageError(cmd, errors.New("give --"+urlFlag))
		}
		if _, err := bucket.Parse(url); err != nil {
			return fmt.Errorf("--%s: %w", urlFlag, err)
		}
		admin, err := t.Admin()
		if err != nil {
			return err
		}
		defer admin.Close()
		status, err := Ask(cmd.Context(), admin.Status)
		if err != nil {
			return err
		}
		began, display := time.Now(), newProgressDisplay(asJSON)
		summary, outcome, err := run(cmd.Context(), job.Config{URL: url, Status: status, Dial: t.Dial, Report: display.show, Warn: warn})
		display.spinner.stop()
		if err != nil {
			return err
		}
		if asJSON {
			return PrintJSON(stdout, summary)
		}
		fmt.Fprintf(stdout, "%s in %v.\n", outcome, time.Since(began).Round(10*time.Millisecond))
		return nil
	}
	return cmd
}

func warn(text string) { fmt.Fprintln(os.Stderr, text) }

// progressLineGap is the time between two lines of progress in a log.
const progressLineGap = 2 * time.Second

// A progressDisplay shows a job's progress on a terminal, or else prints a line now and then.
type progressDisplay struct {
	spinner *spinner
	lines   bool

	stage          job.Stage
	began, printed time.Time // The start of the stage, and the last line.
}

func newProgressDisplay(asJSON bool) *progressDisplay {
	return &progressDisplay{spinner: startSpinner("starting"), lines: !asJSON && !isTerminal(os.Stderr)}
}

func (d *progressDisplay) show(p job.Progress) {
	if p.Stage != d.stage {
		d.stage, d.began, d.printed = p.Stage, time.Now(), time.Time{}
	}
	text := describeProgress(p, time.Since(d.began))
	d.spinner.set(text)
	if d.lines && time.Since(d.printed) >= progressLineGap {
		fmt.Fprintln(stdout, text)
		d.printed = time.Now()
	}
}

func describeProgress(p job.Progress, elapsed time.Duration) string {
	text := cmp.Or(string(p.Stage), "starting")
	perS := float64(p.Done) / elapsed.Seconds()
	switch {
	case p.Done > p.Total: // The estimate was too low, so how much is left is not known.
		text += fmt.Sprintf(": %s, %s/s", size(p.Done), size(int64(perS)))
	case p.Done > 0:
		text += fmt.Sprintf(": %d%%, %s of %s, %s/s, %v left",
			100*p.Done/p.Total, size(p.Done), size(p.Total), size(int64(perS)), seconds(float64(p.Total-p.Done)/perS))
	}
	if p.Trouble != nil {
		text += "; retrying: " + p.Trouble.Error()
	}
	return text
}
