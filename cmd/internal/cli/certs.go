package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-kv/drover/internal/net/certs"
)

func init() { register(certsCommand()) }

func certsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "certs",
		GroupID: GroupRun,
		Short:   "Make certificates and passwords; alone, list them",
		Long: `Make certificates and passwords; alone, list them.

Each node and client gets a directory inside --ca. Copy that one to its machine,
and give it as --certs. The rest of --ca is the cluster's master key: keep it safe.
To renew, run the same command and copy again. Nodes need no restart.

A read-only client reads keys, status and metrics. A read-write one also writes
keys. An admin also changes the cluster and takes profiles.`,
		Example: `  drover certs ca
  drover certs node db1 10.0.0.1 db1.example.com
  drover certs client alice --role admin
  drover certs password shop --role read-write
  drover status --addr 10.0.0.1:7400 --certs certs/alice`,
		Args: ArgCount(0),
	}
	cmd.PersistentFlags().String("ca", "certs", "the authority's `directory`")
	cmd.AddCommand(certsCACommand(), certsNodeCommand(), certsClientCommand(), certsPasswordCommand(), certsRevokeCommand())
	return authorityCommand(cmd, func(ca *certs.Authority, _ []string) error {
		holders, err := ca.Holders()
		if err != nil {
			return err
		}
		t := newTable(stdout, "NAME", "ROLE", "HAS", "EXPIRES")
		for _, h := range holders {
			if h.Expires.IsZero() {
				t.row(h.Name, h.Role, "password", "never")
			} else if h.Revoked {
				t.row(h.Name, h.Role, "certificate", "revoked")
			} else {
				t.row(h.Name, h.Role, "certificate", h.Expires.Format(time.DateOnly))
			}
		}
		return t.Flush()
	})
}

// authorityCommand has cmd call run with the certificate authority that --ca names.
func authorityCommand(cmd *cobra.Command, run func(*certs.Authority, []string) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := cmd.Flag("ca").Value.String()
		ca, err := certs.OpenAuthority(dir)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("there is no authority in %s; run `drover certs ca` first, or give --ca", dir)
		} else if err != nil {
			return err
		}
		return run(ca, args)
	}
	return cmd
}

func certsCACommand() *cobra.Command {
	return &cobra.Command{
		Use:   "ca",
		Short: "Make the cluster's certificate authority, once",
		Args:  ArgCount(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir := cmd.Flag("ca").Value.String()
			if _, err := certs.NewAuthority(dir); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s already holds an authority; go on with `drover certs node`, or give another --ca", dir)
			} else if err != nil {
				return err
			}
			fmt.Fprintf(stdout, "Made an authority in %s. Next, for each node: drover certs node NAME HOST...\n", dir)
			return nil
		},
	}
}

func certsNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node NAME [HOST...]",
		Short: "Make or renew a node's certificate",
		Long: `Make or renew a node's certificate. It is good for NAME, for localhost, and for
each HOST: the other names and addresses that clients and browsers will dial.`,
		Example: "  drover certs node db1 10.0.0.1 db1.example.com drover.example.com",
		Args:    argsAtLeast(1),
	}
	lifetime := lifetimeFlag(cmd)
	return authorityCommand(cmd, func(ca *certs.Authority, args []string) error {
		dir, err := ca.Issue(args[0], certs.Node, args, *lifetime)
		if err == nil {
			fmt.Fprintf(stdout, "Made %s. Copy it to the node, and give it to `drover node` as --certs.\n", dir)
		}
		return err
	})
}

func certsClientCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "client NAME --role ROLE",
		Short:   "Make or renew a client's certificate",
		Example: "  drover certs client alice --role admin",
		Args:    ArgCount(1),
	}
	roleName, lifetime := roleFlag(cmd), lifetimeFlag(cmd)
	return authorityCommand(cmd, func(ca *certs.Authority, args []string) error {
		role, err := certs.ParseClientRole(*roleName)
		if err != nil {
			return fmt.Errorf("--role %w", err)
		}
		dir, err := ca.Issue(args[0], role, nil, *lifetime)
		if err == nil {
			fmt.Fprintf(stdout, "Made %s, with the role %s. Give it as --certs, or in DROVER_CERTS.\n", dir, role)
		}
		return err
	})
}

func certsPasswordCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "password NAME --role ROLE | --remove",
		Short: "Print a new password for Redis AUTH, the dashboard or Prometheus",
		Long: `Print a new password for Redis AUTH, the dashboard or Prometheus. It replaces any
that NAME had. Only its digest is kept, in the file "passwords" of each node's
directory, which you then copy to the nodes.`,
		Example: "  drover certs password shop --role read-write",
		Args:    ArgCount(1),
	}
	roleName, remove := roleFlag(cmd), cmd.Flags().Bool("remove", false, "take the password away")
	return authorityCommand(cmd, func(ca *certs.Authority, args []string) (err error) {
		var role certs.Role
		if !*remove {
			role, err = certs.ParseClientRole(*roleName)
			if err != nil {
				return fmt.Errorf("--role %w", err)
			}
		}
		password, err := ca.SetPassword(args[0], role)
		if err != nil {
			return err
		}
		if password != "" {
			fmt.Fprintln(stdout, password)
		}
		fmt.Fprintln(os.Stderr, "Copy each node's directory to it again, unless it reads it from here. No restart is needed.")
		return nil
	})
}

func certsRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke every certificate that a node or client has had",
		Long: `Revoke every certificate that a node or client has had. They are listed in the file
"ca.crl" of each holder's directory, which you then copy to the nodes. A certificate
that is made for NAME afterwards is valid.`,
		Example: "  drover certs revoke alice",
		Args:    ArgCount(1),
	}
	serials := cmd.Flags().StringSlice("serial", nil, "the serial `numbers`, in hex, of any that were replaced or deleted under release 0.2.0, which kept no record")
	return authorityCommand(cmd, func(ca *certs.Authority, args []string) error {
		var others []*big.Int
		for _, text := range *serials {
			n, ok := new(big.Int).SetString(strings.ReplaceAll(text, ":", ""), 16)
			if !ok {
				return fmt.Errorf("--serial %q is not a number in hex, as `openssl x509 -serial` prints it", text)
			}
			others = append(others, n)
		}
		count, err := ca.Revoke(args[0], others...)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Certificates newly revoked: %d. Copy ca.crl to every node, unless it reads its directory from here. No restart is needed.\n", count)
		holders, err := ca.Holders()
		for _, h := range holders {
			if h.Name == args[0] && h.Expires.IsZero() {
				fmt.Fprintf(cmd.OutOrStdout(), "The password of %s still works. To take it away too: drover certs password %[1]s --remove\n", h.Name)
			}
		}
		return err
	})
}

func roleFlag(cmd *cobra.Command) *string {
	defer Offer(cmd, "role", string(certs.Limited), string(certs.ReadOnly), string(certs.ReadWrite), string(certs.Admin))
	return cmd.Flags().String("role", "", "the `role`: limited (see \"drover grant\"), read-only, read-write or admin")
}

func lifetimeFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("valid-for", certs.Lifetime, "how long the certificate lasts")
}
