package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"errors"
)

// Pin returns the public key of the node's authority, by which a party without a certificate can know the cluster's nodes.
func (id *Identity) Pin() string {
	key, _ := id.authority.PublicKey.(ed25519.PublicKey) // an Authority has no other kind
	return hex.EncodeToString(key)
}

// PinnedTLS returns the configuration of a client that accepts only nodes with the given Pin.
func PinnedTLS(pin string) (*tls.Config, error) {
	key, err := hex.DecodeString(pin)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, errors.New("not the key of a cluster's authority")
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true,
		// The usual check needs the authority's whole certificate. It signs only nodes and itself, so its signature is enough.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if leaf := state.PeerCertificates[0]; !ed25519.Verify(key, leaf.RawTBSCertificate, leaf.Signature) {
				return errors.New("this is not a node of the cluster that issued the token")
			}
			return nil
		},
	}, nil
}
