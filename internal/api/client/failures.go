package client

import (
	"fmt"
	"strings"
)

// nodeFailures has each node's latest error, in the order of the URLs.
type nodeFailures []error

func (f nodeFailures) Error() string {
	messages := make([]string, len(f))
	for i, err := range f {
		messages[i] = err.Error()
	}
	return strings.Join(messages, "; ")
}

func (f nodeFailures) Unwrap() []error { return f }

// namingNode adds a node's address to an error that lacks it, such as that of a reply that broke off.
func namingNode(nodeURL string, err error) error {
	_, host, _ := strings.Cut(nodeURL, "://")
	if host, _, _ = strings.Cut(host[strings.LastIndex(host, "@")+1:], "/"); strings.Contains(err.Error(), host) {
		return err
	}
	return fmt.Errorf("%s: %w", host, err)
}
