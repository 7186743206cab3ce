package bucket

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// roleClient fetches a role's keys. The bucket's own transport would refuse the answers, which are not a bucket's.
var roleClient = &http.Client{Timeout: silence}

// findKeys takes the URL's parameter "credentials". Keys in the environment or in AWS's file always come first, since the
// operator's machine shares the URL with the nodes, and may have no role.
//
// With "role" the nodes need no lasting keys. It is off by default because it calls the cloud's metadata address, which
// elsewhere may hang or be a stranger's. Turn it on in EC2, ECS or EKS. See journal/managed-services.md.
//
// A profile of AWS's file takes the place of all those, for a process that needs other keys for another bucket.
func findKeys(source, profile string) (*credentials.Credentials, error) {
	if profile != "" && source != "" {
		return nil, errors.New("the bucket's URL may have credentials or profile, but not both")
	} else if profile != "" {
		return credentials.NewFileAWSCredentials("", profile), nil
	}
	given := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	switch source {
	case "":
		return given, nil
	case "role":
		if keys, _ := given.GetWithContext(&credentials.CredContext{Client: roleClient}); keys.AccessKeyID != "" {
			return given, nil
		}
		return credentials.New(&role{IAM: credentials.IAM{Client: roleClient, Endpoint: roleEndpoint()}}), nil
	}
	return nil, errors.New("the bucket's URL may have credentials=role, and no other value")
}

// roleEndpoint reads the variables by which AWS's own clients are given another source of keys. It returns "" for the usual one.
func roleEndpoint() string {
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return os.Getenv("AWS_ENDPOINT_URL_STS")
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") != "", os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		return ""
	}
	return os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT")
}

// A role says whose failure it is. In a chain its error would be dropped, and the call would go unsigned.
type role struct {
	credentials.IAM
	last credentials.Value
}

// RetrieveWithCredContext is called well before the keys expire. If it fails, they serve on until the next try.
func (r *role) RetrieveWithCredContext(c *credentials.CredContext) (credentials.Value, error) {
	keys, err := r.IAM.RetrieveWithCredContext(c)
	if err == nil {
		r.last = keys
		return keys, nil
	}
	if r.last.AccessKeyID != "" {
		if next := r.CurrentTime().Add(time.Minute); next.Before(r.last.Expiration) {
			r.SetExpiration(next, 0)
			return r.last, nil
		}
	}
	return keys, fmt.Errorf("AWS_ACCESS_KEY_ID is not set, and no IAM role gave keys: %w", err)
}
