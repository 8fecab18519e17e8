// Package certs authenticates nodes and clients: it issues certificates and passwords, and turns
// a directory of them into TLS configurations that follow changes to its files.
//
// A certificate's role is its first organizational unit. Whatever the authority
// signs is trusted, so a cluster needs an authority of its own.
package certs
