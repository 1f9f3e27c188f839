package continuous

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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

// Keys open a backup.
type Keys struct {
	Identities []age.Identity
	// One of Signing must have signed the head and every segment. They have the hashes of all else.
	Signing []SigningKey
	// AllowUnsigned checks no signature. It is for the backups of a follower that had no signing key.
	AllowUnsigned bool
}

func (k *Keys) accepts(head *Head, excerpts []byte) bool {
	return k.AllowUnsigned || slices.ContainsFunc(k.Signing, func(key SigningKey) bool { return key.accepts(head, excerpts) })
}

// ReadKeys reads a file of private keys, as an editor or a password manager may have left it. Its error repeats no line.
func ReadKeys(path string) (keys Keys, _ error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return keys, err
	}
	if text, _, err = transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), text); err != nil {
		return keys, fmt.Errorf("%s: %w", path, err)
	}
	for i, line := range strings.Split(string(text), "\n") {
		if err := keys.add(strings.TrimSpace(line)); err != nil {
			return Keys{}, fmt.Errorf("%s is not an identity as `lanternhold keygen` writes it: line %d: %w", path, i+1, err)
		}
	}
	if len(keys.Identities) == 0 {
		return Keys{}, fmt.Errorf("%s is not an identity as `lanternhold keygen` writes it: it has no AGE-SECRET-KEY", path)
	}
	return keys, nil
}

func (k *Keys) add(line string) error {
	if signing, is := strings.CutPrefix(line, SigningKeyComment); is {
		key, err := ParseSigningKey(signing)
		k.Signing = append(k.Signing, key)
		return err
	}
	if line == "" || strings.HasPrefix(line, "#") {
		return nil
	}
	parsed, err := age.ParseIdentities(strings.NewReader(line))
	if err != nil {
		return errors.New("it is neither a comment nor a whole AGE-SECRET-KEY")
	}
	k.Identities = append(k.Identities, parsed...)
	return nil
}
