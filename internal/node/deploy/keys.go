package deploy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
)

// A keyring is the operator's keys, from which each node's keys.json is made.
type keyring struct {
	dir       string
	authority *pki.Authority
	secrets   secrets
	// layout has the tokens themselves, and the log's public keys.
	layout *Layout
}

// secrets are the file secretsFile.
type secrets struct {
	pki.Secrets
	pki.History
	// NoticeSecrets go to no node.
	pki.NoticeSecrets
	MasterKeys []pki.MasterKey `json:"master_keys,omitempty"`
	// Replacing lists the kinds whose replacement has begun, and whose new key is not yet in all of the operator's files.
	Replacing []KeyKind `json:"replacing,omitempty"`
}

const secretsFile = "gateway-secrets.json"

// newKeyring makes a new cluster's keys. It saves them, except for the tokens and the log's public key, which it
// puts in l for the caller to save.
func newKeyring(dir, clusterID string, l *Layout, masters []pki.MasterKey) (*keyring, error) {
	authority, err := pki.NewAuthority(dir, nil)
	if err != nil {
		return nil, err
	}
	k := &keyring{dir: dir, authority: authority, layout: l}
	k.secrets.NoticeSecret, k.secrets.MasterKeys = pki.NoticeSecret(rand.Text()), masters
	l.AdminToken, l.EnrolmentToken = addToken(&k.secrets.AdminTokens), addToken(&k.secrets.EnrolmentTokens)
	log := cluster.LogPrefix + strings.ToLower(clusterID)
	if len(l.RetiredLogKeys) > 0 {
		log, _, _ = strings.Cut(l.RetiredLogKeys[0], "+")
	}
	if l.LogKey, err = k.addLogKey(log); err != nil {
		return nil, err
	}
	return k, k.saveSecrets()
}

func loadKeyring(dir string, l *Layout) (*keyring, error) {
	authority, err := pki.LoadAuthority(dir)
	if err != nil {
		return nil, err
	}
	k := &keyring{dir: dir, authority: authority, layout: l}
	path := filepath.Join(dir, secretsFile)
	if err := cluster.ReadJSON(path, &k.secrets); err != nil {
		return nil, err
	}
	if k.secrets.NoticeSecret == "" { // from which anyone could derive the key
		return nil, fmt.Errorf("%s has no notice_secret: take it from a backup, or if it never had one, add a long random text "+
			"under that name and run 'keys replace certificates'", path)
	}
	return k, nil
}

func (k *keyring) saveSecrets() error {
	return cluster.WriteJSON(filepath.Join(k.dir, secretsFile), k.secrets)
}

// keys are those of the keyring that a gateway would hold.
func (k *keyring) keys() *pki.Keys {
	return &pki.Keys{Trusted: k.authority.Trusted, History: k.secrets.History, Secrets: k.secrets.Secrets}
}

// addToken makes a token, and adds its hash to a list.
func addToken(hashes *[]string) string {
	token := rand.Text()
	*hashes = append(*hashes, cluster.HashToken(token))
	return token
}

// addLogKey adds a key to those that sign for the named log, and returns its public half.
func (k *keyring) addLogKey(name string) (public string, _ error) {
	private, public, err := note.GenerateKey(rand.Reader, name)
	var key pki.LogKey
	err = errors.Join(err, key.UnmarshalText([]byte(private)))
	k.secrets.LogKeys = append(k.secrets.LogKeys, key)
	return public, err
}

// writeNode gives a node new certificates, and saves them and c in the node's folder.
func (k *keyring) writeNode(c *cluster.Config, folder string) error {
	if err := k.writeKeys(c, filepath.Join(folder, cluster.KeysFile), true); err != nil {
		return err
	}
	return cluster.WriteJSON(filepath.Join(folder, cluster.ConfigFile), c)
}

// writeKeys brings a node's keys.json up to date. The node keeps its certificates, unless they
// are to be renewed or are of an earlier authority.
func (k *keyring) writeKeys(c *cluster.Config, path string, renew bool) error {
	var keys pki.Keys
	if !renew {
		if err := cluster.ReadJSON(path, &keys); err != nil {
			return err
		}
	}
	keys.Trusted, keys.History, keys.NoticeKeys = k.authority.Trusted, k.secrets.History, k.secrets.Keys(c.Stores)
	if c.Role == cluster.Gateway {
		keys.Secrets = k.secrets.Secrets
	}
	if holdsMasterKey(c.Role) {
		keys.MasterKeys = k.secrets.MasterKeys
	}
	if c.Name == cluster.Replica {
		keys.EnrolmentToken = k.layout.EnrolmentToken
	} else if !k.authority.Signed(keys.Node) {
		if err := k.issue(c, &keys); err != nil {
			return err
		}
	}
	return cluster.WriteJSON(path, &keys)
}

func (k *keyring) issue(c *cluster.Config, keys *pki.Keys) (err error) {
	generation := 0
	if i := c.StoreIndex(c.Name); i >= 0 {
		generation = c.Stores[i].Generation
	}
	keys.Node, err = k.authority.IssueNode(pki.Identity{Name: c.Name, Role: c.Role}, generation)
	if err != nil || c.Role != cluster.Gateway {
		return err
	}
	public, err := url.Parse(c.URL)
	if err != nil {
		return err
	}
	if keys.Public, err = k.authority.IssuePublic(public.Hostname()); err != nil {
		return err
	}
	keys.Issuer, err = k.authority.IssueIssuer(c.Name)
	return err
}
