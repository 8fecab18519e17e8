package certs

import (
	"crypto/x509"
	"fmt"
	"slices"
)

// A Role is what its holder may do. The zero Role may do nothing.
type Role string

// Each role may do all that those before it may, except that Limited may write where ReadOnly may not.
const (
	Limited   Role = "limited"    // Use the keys that are granted to its name.
	ReadOnly  Role = "read-only"  // Read keys, and look at the cluster.
	ReadWrite Role = "read-write" // Write keys.
	Admin     Role = "admin"      // Change the cluster, and take profiles.
	Node      Role = "node"       // Replicate.
)

var byRank = []Role{Limited, ReadOnly, ReadWrite, Admin, Node}

// Includes reports whether r may do all that other may.
func (r Role) Includes(other Role) bool {
	return slices.Index(byRank, r) >= slices.Index(byRank, other)
}

// ParseClientRole reads a role that a client may be given.
func ParseClientRole(text string) (Role, error) {
	if r := Role(text); r != Node && r.Includes(Limited) {
		return r, nil
	}
	return "", fmt.Errorf("%q is not a client's role: choose %s, %s, %s or %s", text, Limited, ReadOnly, ReadWrite, Admin)
}

// RoleOf returns the role that cert claims, or the zero Role.
func RoleOf(cert *x509.Certificate) Role {
	if units := cert.Subject.OrganizationalUnit; len(units) > 0 && Role(units[0]).Includes(Limited) {
		return Role(units[0])
	}
	return ""
}
