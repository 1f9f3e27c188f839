package main

import (
	"fmt"
	"os"

	"filippo.io/age"

	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/backup/continuous"
)

type keygenCommand struct {
	File       string `arg:"" type:"path" help:"The file to write, which must be new. Keep it away from the cluster and the follower."`
	SigningKey string `type:"path" placeholder:"FILE" help:"The key with which the follower must sign, made if it is missing. The default is ~/.config/lanternhold/signing.key."`
}

func (c *keygenCommand) Run() error {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return err
	}
	text := fmt.Sprintf("# public key: %v\n", identity.Recipient())
	var key continuous.SigningKey
	if c.SigningKey != "" {
		key, err = signingKeyIn(c.SigningKey)
	} else {
		key, err = newDefaultSigningKey(identity.Recipient().String())
	}
	if err != nil {
		return err
	}
	text += fmt.Sprintf("%s %x\n", continuous.SigningKeyComment, key)
	// As in age's own files, the private key is the last line.
	if err := createText(c.File, fmt.Sprintln(text+identity.String())); err != nil {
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
