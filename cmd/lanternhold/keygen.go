package main

import (
	"errors"
	"fmt"
	"os"

	"filippo.io/age"

	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/backup/continuous"
)

type keygenCommand struct {
	File string `arg:"" type:"path" help:"The file to write, which must be new. Keep it away from the cluster and the follower."`
	// SigningKey lets a restore tell a forged backup. It is no default, because the follower must be given it. See journal/bugs/R86-forged-backup.md.
	SigningKey string `type:"path" placeholder:"FILE" help:"Also write a key for the follower's LANTERNHOLD_SIGNING_KEY. Only backups that it has signed are then restored."`
}

func (c *keygenCommand) Run() error {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return err
	}
	text := fmt.Sprintf("# public key: %v\n%v\n", identity.Recipient(), identity)
	if c.SigningKey != "" {
		key := continuous.NewSigningKey()
		if err := createText(c.SigningKey, key+"\n"); err != nil {
			return err
		}
		text += fmt.Sprintln(continuous.SigningKeyComment, key)
	}
	if err := createText(c.File, text); err != nil {
		if c.SigningKey != "" {
			err = errors.Join(err, os.Remove(c.SigningKey))
		}
		return err
	}
	_, err = fmt.Println(identity.Recipient())
	return err
}

func createText(path, text string) error {
	return backup.Create(path, func(file *os.File) error {
		_, err := file.WriteString(text)
		return err
	}, func(string) error { return nil })
}
