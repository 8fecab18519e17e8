package api

import "context"

// A Grant has the prefixes of the keys that a name's credentials may use, if their role is limited.
type Grant struct {
	Name  string `json:"name"`
	Read  []Key  `json:"read,omitempty"`
	Write []Key  `json:"write,omitempty"` // These may be read too.
}

func (c *Client) Grants(ctx context.Context) ([]Grant, error) {
	return get[[]Grant](ctx, c, "grants", nil)
}

func (c *Client) Grant(ctx context.Context, g Grant) (told Announced, err error) {
	err = c.change(ctx, "grants", g, &told)
	return told, err
}
