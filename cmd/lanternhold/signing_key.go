package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
)

const signingKeyVariable = "LANTERNHOLD_SIGNING_KEY"

// signingKeyIn returns the key in a file, which it first makes if there is none.
func signingKeyIn(path string) (continuous.SigningKey, error) {
	if err := createText(path, continuous.NewSigningKey()+"\n"); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return readSigningKey(path)
}

func readSigningKey(path string) (continuous.SigningKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := continuous.ParseSigningKey(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// keyring is the user's folder with the default signing key. All of the user's recipients share that key, since
// a backup may have several. Each has a copy under its own name, so that the backups of other keys stay unsigned.
type keyring string

func findKeyring() (keyring, error) {
	dir, err := os.UserConfigDir()
	return keyring(filepath.Join(dir, "lanternhold")), err
}

func (k keyring) fileOf(recipient string) string {
	return filepath.Join(string(k), fmt.Sprintf("signing-%.8x.key", sha256.Sum256([]byte(recipient))))
}

// newDefaultSigningKey keeps no copy for a user who cannot have a keyring, such as a service's.
func newDefaultSigningKey(recipient string) (continuous.SigningKey, error) {
	ring, err := findKeyring()
	if homeless := err != nil || os.MkdirAll(string(ring), 0o700) != nil; homeless {
		fmt.Fprintf(os.Stderr, "This user has no home folder, so give the follower the key file's signing key in %s.\n", signingKeyVariable)
		return continuous.ParseSigningKey(continuous.NewSigningKey())
	}
	key, err := signingKeyIn(filepath.Join(string(ring), "signing.key"))
	if err != nil {
		return nil, err
	}
	return key, createText(ring.fileOf(recipient), fmt.Sprintf("%x\n", key))
}

// followersSigningKey returns the key in the environment, or else the one that keygen kept for a recipient, or none.
func followersSigningKey(recipients []string) (continuous.SigningKey, error) {
	if text := os.Getenv(signingKeyVariable); text != "" {
		key, err := continuous.ParseSigningKey(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", signingKeyVariable, err)
		}
		return key, nil
	}
	if ring, err := findKeyring(); err == nil {
		for recipient := range strings.FieldsSeq(strings.Join(recipients, " ")) {
			if _, err := os.Stat(ring.fileOf(recipient)); err == nil {
				return readSigningKey(ring.fileOf(recipient))
			}
		}
	}
	return nil, nil
}
