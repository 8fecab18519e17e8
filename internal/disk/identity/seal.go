package identity

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// trustFile is what an operator creates to say that a copied directory may vote.
const trustFile = "trust-copy"

// A Seal describes a directory in terms that a crash keeps, and that no copy of its files can:
// inode numbers, and the times that only the kernel sets. It is empty where the system does not tell.
type Seal string

// CheckSeal durably puts the store in doubt if its files have been copied or put back since it last
// booted. written is a file that every sync of the store writes, and must not have been written since.
func (d *Dir) CheckSeal(written string) error {
	// An operator's word counts only for the boot during which it is given, and not for copies of that file.
	if _, err := d.TakeTrust(); err != nil {
		return err
	}
	if d.Identity().Doubted || !d.isCopy(written) {
		return nil
	}
	return d.Update(func(id *Identity) { id.Doubted = true })
}

func (d *Dir) isCopy(written string) bool {
	id := d.Identity()
	if id.Seal != "" || len(id.History) == 0 {
		return id.Seal != "" && id.Seal != d.ReadSeal(written)
	}
	// Version 0.1.0 made no seal. A guess is not held against a store that has never had a peer, since only an operator could end its doubt.
	surely, probably := d.looksCopied(written)
	peers, err := d.LoadSightings()
	return surely || probably && (len(peers) > 0 || err != nil)
}

// TrustPath returns the file that TakeTrust looks for.
func (d *Dir) TrustPath() string { return filepath.Join(d.path, trustFile) }

// TakeTrust reports whether an operator has vouched for the directory since the last call.
func (d *Dir) TakeTrust() (bool, error) {
	err := os.Remove(d.TrustPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
