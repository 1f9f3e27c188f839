package config

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/lanternhold/lanternhold/internal/cluster/disk"
	"github.com/lanternhold/lanternhold/internal/cluster/pki"
)

const (
	authorityName = "authority.pem"
	identityName  = "identity.pem"
	tokenName     = "token"
	fileName      = "node.toml"
	folderPrefix  = "node-"
)

// Kit is the operator's folder for one cluster: its certificate authority, its
// token, and for each node a folder node-N to copy to that node's machine.
type Kit string

// NewKit starts a kit with a fresh authority and token. It refuses to replace one.
func NewKit(dir string) (Kit, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return "", err
	}
	err = writeSecrets(dir, []secret{{authorityName, authority.PEM()}, {tokenName, []byte(rand.Text() + "\n")}})
	if errors.Is(err, fs.ErrExist) {
		return "", fmt.Errorf("%s already holds a cluster's credentials", dir)
	}
	return Kit(dir), err
}

// File returns the path of the configuration file of a node, numbered from 1.
func (k Kit) File(number int) string {
	return filepath.Join(string(k), folderPrefix+strconv.Itoa(number), fileName)
}

// Nodes loads the configuration of every node that the kit has issued.
func (k Kit) Nodes() ([]*Node, error) {
	var nodes []*Node
	for {
		node, err := Load(k.File(len(nodes) + 1))
		if errors.Is(err, fs.ErrNotExist) {
			return nodes, nil
		}
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
}

// Last reads the configuration of the node that was issued last, among those whose folders are left. Its paths stay as they are written.
func (k Kit) Last() (*Node, error) {
	entries, err := os.ReadDir(string(k))
	if err != nil {
		return nil, err
	}
	last := 0
	for _, entry := range entries {
		if number, err := strconv.Atoi(strings.TrimPrefix(entry.Name(), folderPrefix)); err == nil && strings.HasPrefix(entry.Name(), folderPrefix) {
			last = max(last, number)
		}
	}
	if last == 0 {
		return nil, fmt.Errorf("%s has no node's folder; give the folder that init wrote", k)
	}
	return read(k.File(last))
}

// CheckIssuable returns the refusal that Issue would give.
func CheckIssuable(node Node) error {
	node.IdentityFile, node.TokenFile = identityName, tokenName
	return node.check()
}

// Issue writes the folder of a new node: its configuration, identity and token, and any certificate.
func (k Kit) Issue(number int, node Node) error {
	node.IdentityFile, node.TokenFile = identityName, tokenName
	if err := node.check(); err != nil {
		return err
	}
	text, err := toml.Marshal(node)
	if err != nil {
		return err
	}
	if node.Announce.ProxyHeader != (Announce{}).ProxyHeader { // the default is written as a comment
		text = bytes.Replace(text, []byte("# proxy_header = "), []byte("proxy_header = "), 1)
	}
	token, err := os.ReadFile(filepath.Join(string(k), tokenName))
	if err != nil {
		return err
	}
	authority, err := readPEM(filepath.Join(string(k), authorityName), pki.ParseAuthority)
	if err != nil {
		return err
	}
	identity, err := authority.Issue(uint64(number))
	if err != nil {
		return err
	}
	return writeSecrets(filepath.Dir(k.File(number)), append([]secret{{identityName, identity.PEM()}, {tokenName, token}, {fileName, text}}, node.carried...))
}

// Identity reads the node's certificate and key.
func (n *Node) Identity() (*pki.Identity, error) { return readPEM(n.IdentityFile, pki.ParseIdentity) }

func readPEM[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := parse(bytes.TrimPrefix(text, []byte(byteOrderMark)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

type secret struct {
	name string
	data []byte
}

// writeSecrets makes new files that only their owner can read. They are synced,
// because a node that loses its identity in a power cut cannot come back.
func writeSecrets(dir string, secrets []secret) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, s := range secrets {
		file, err := os.OpenFile(filepath.Join(dir, s.name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(s.data)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return disk.SyncDir(vfs.Default, dir)
}
