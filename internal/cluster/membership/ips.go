package membership

import (
	"net/netip"
	"slices"
	"strings"
)

// maxIPs keeps a name with many addresses from filling the list.
const maxIPs = 4

// IPs are the addresses of a name, in order and with spaces between.
type IPs string

// IPsOf returns the same for the same addresses in any order.
func IPsOf(addrs []netip.Addr) IPs {
	var texts []string
	for _, addr := range addrs {
		texts = append(texts, addr.Unmap().String())
	}
	slices.Sort(texts)
	return IPs(strings.Join(texts[:min(len(texts), maxIPs)], " "))
}

// Addrs leaves out any that is malformed.
func (ips IPs) Addrs() (addrs []netip.Addr) {
	for text := range strings.FieldsSeq(string(ips)) {
		if addr, err := netip.ParseAddr(text); err == nil {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
