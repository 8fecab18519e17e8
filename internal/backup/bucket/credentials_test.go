package bucket

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/drover-kv/drover/internal/base/clock/virtual"
)

func TestS3OutlastsAnOutageOfTheCredentials(t *testing.T) {
	useS3(t)
	var away atomic.Bool
	role := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if away.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"AccessKeyId": "role", "SecretAccessKey": "secret", "Expiration": time.Now()})
	}))
	defer role.Close()
	// With these, the library asks that server for a role, and no other.
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_WEB_IDENTITY_TOKEN_FILE",
		"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", role.URL)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "none"))

	b := open("s3://backups")
	for i, outage := range []bool{true, false, true, false} {
		away.Store(outage)
		if err := b.Put(t.Context(), "a", content("a")); (err != nil) != outage || outage && !errors.Is(err, ErrTemporary) {
			t.Errorf("put %d gave %v", i, err)
		}
	}
}

// An onlyOnce gives credentials that last an hour and are due for renewal at once, and then fails.
type onlyOnce struct {
	credentials.Static
	asked int
}

func (p *onlyOnce) IsExpired() bool { return true }

func (p *onlyOnce) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	p.asked++
	if p.asked > 1 {
		return credentials.Value{}, errors.New("away")
	}
	return credentials.Value{AccessKeyID: "role", Expiration: time.Now().Add(time.Hour)}, nil
}

func TestCredentialsThatCannotBeRenewedAreUsedUntilTheyExpire(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		role := new(onlyOnce)
		creds := credentials.New(&credentialChain{providers: []credentials.Provider{role}})
		for range time.Hour / time.Second {
			if value, err := creds.GetWithContext(nil); err != nil || value.AccessKeyID != "role" {
				t.Fatalf("got %q: %v", value.AccessKeyID, err)
			}
			time.Sleep(time.Second)
		}
		if _, err := creds.GetWithContext(nil); err == nil || role.asked > int(time.Hour/renewalGap)+2 {
			t.Errorf("after an hour and %d tries: %v", role.asked, err)
		}
	})
}
