package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// renewalGap is how long credentials that could not be renewed are used before the next try, which may be slow to fail.
const renewalGap = 10 * time.Second

// A credentialChain takes credentials from the first of its providers that has some. The library's own chain drops their
// errors and goes on unsigned, which S3 refuses for good. credentials.Credentials makes one call of it at a time.
type credentialChain struct {
	providers []credentials.Provider
	source    credentials.Provider // The one that is known to have credentials, or nil.
	last      credentials.Value
	keepUntil time.Time
}

func newCredentialChain() *credentialChain {
	role := new(credentials.IAM)
	c := &credentialChain{providers: []credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials), role}}
	if cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")) != "" {
		c.source = role
	}
	return c
}

// RetrieveWithCredContext implements credentials.Provider.
func (c *credentialChain) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	var failure error
	for _, p := range c.providers {
		value, err := p.RetrieveWithCredContext(cc)
		if err == nil && (value.AccessKeyID != "" || value.SecretAccessKey != "") {
			c.source, c.last, c.keepUntil = p, value, time.Time{}
			return value, nil
		} else if p == c.source {
			failure = cmp.Or(err, errors.New("their source has none"))
		}
	}
	if c.source == nil {
		return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
	}
	if left := time.Until(c.last.Expiration); left > 0 {
		c.keepUntil = time.Now().Add(min(left, renewalGap))
		return c.last, nil
	}
	return credentials.Value{}, fmt.Errorf("cannot get credentials for S3: %w", failure)
}

// Retrieve implements credentials.Provider.
func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

// IsExpired implements credentials.Provider.
func (c *credentialChain) IsExpired() bool {
	return c.source == nil || c.source.IsExpired() && !time.Now().Before(c.keepUntil)
}
