package continuous

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"filippo.io/age"
)

// Recipients are the public keys to which a backup is encrypted.
type Recipients struct {
	keys []age.Recipient
	hash string
}

// ParseRecipients takes keys as age prints them. Its error repeats none, in case that is a private one.
func ParseRecipients(texts []string) (Recipients, error) {
	lines := strings.Join(slices.Compact(slices.Sorted(strings.FieldsSeq(strings.Join(texts, " ")))), "\n")
	keys, err := age.ParseRecipients(strings.NewReader(lines)) //nolint:staticcheck // keygen makes post-quantum keys, but an operator may bring a classic one
	if err != nil {
		return Recipients{}, errors.New("a recipient must be a public key that begins with age1, as `lanternhold keygen` prints it")
	}
	if _, err := age.Encrypt(new(strings.Builder), keys...); err != nil { // age refuses some mixtures
		return Recipients{}, err
	}
	return Recipients{keys, hashOf([]byte(lines))}, nil
}

// ReadIdentities reads a file of private keys.
func ReadIdentities(path string) ([]age.Identity, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	identities, err := age.ParseIdentities(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not an identity as `lanternhold keygen` writes it", path)
	}
	return identities, nil
}
