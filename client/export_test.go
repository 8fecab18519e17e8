package client

import "github.com/drover-kv/drover/internal/net/transport"

// WithDialer lets a test connect through something other than TCP.
func WithDialer(d transport.Dialer) Option { return func(o *options) { o.dialer = d } }
