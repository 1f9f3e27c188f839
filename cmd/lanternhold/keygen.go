package main

import (
	"fmt"
	"os"

	"filippo.io/age"

	"github.com/lanternhold/lanternhold/internal/backup"
)

type keygenCommand struct {
	File string `arg:"" type:"path" help:"The file to write, which must be new. Keep it away from the cluster and the follower."`
}

func (c *keygenCommand) Run() error {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return err
	}
	if err := backup.Create(c.File, func(file *os.File) error {
		_, err := fmt.Fprintf(file, "# public key: %v\n%v\n", identity.Recipient(), identity)
		return err
	}, func(string) error { return nil }); err != nil {
		return err
	}
	_, err = fmt.Println(identity.Recipient())
	return err
}
