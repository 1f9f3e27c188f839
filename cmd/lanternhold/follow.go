package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/backup/objects"
)

const (
	segmentEvery     = time.Second
	retentionDefault = 7 * 24 * time.Hour
)

// bucketFlags are for a continuous backup at s3://BUCKET/PREFIX.
type bucketFlags struct {
	S3Endpoint string `name:"s3-endpoint" env:"AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" help:"The server of a bucket. Its keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
	S3Region   string `name:"s3-region" env:"AWS_REGION,AWS_DEFAULT_REGION" placeholder:"NAME" help:"The bucket's region, which is otherwise asked of the server."`
}

func (f *bucketFlags) open(place string) (objects.Store, error) {
	return objects.Open(place, objects.S3Access{
		Endpoint: f.S3Endpoint, Region: f.S3Region,
		KeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	})
}

type followFlags struct {
	Follow    bool           `help:"Copy the cluster continuously and encrypted, to a folder or s3://BUCKET/PREFIX, until signalled. It signs with LANTERNHOLD_SIGNING_KEY, or else with the key that keygen kept for this user."`
	Recipient []string       `placeholder:"KEY" help:"With --follow, a public key from keygen. Repeat it for each that may restore."`
	Retention *time.Duration `placeholder:"168h" help:"With --follow, for how long each moment can be restored."`
	bucketFlags
}

func (c *backupCommand) Validate() error {
	switch {
	case !c.Follow && (len(c.Recipient) > 0 || c.Retention != nil):
		return errors.New("--recipient and --retention need --follow; a backup in one file is not encrypted")
	case !c.Follow && isURL(c.Dest):
		return errors.New("a bucket needs --follow")
	case c.Follow && len(c.Recipient) == 0:
		return errors.New("--follow needs a --recipient, which `lanternhold keygen FILE` prints")
	case c.Follow && c.AllowGaps:
		return errors.New("--follow copies whatever history the cluster has, so it takes no --allow-gaps")
	case c.Retention != nil && *c.Retention < time.Second:
		return errors.New("--retention must be at least 1s")
	}
	return nil
}

func (c *backupCommand) follow(ctx context.Context) error {
	recipients, err := continuous.ParseRecipients(c.Recipient)
	if err != nil {
		return err
	}
	signingKey, err := followersSigningKey(c.Recipient)
	if err != nil {
		return err
	}
	store, err := c.open(c.Dest)
	if err != nil {
		return err
	}
	cluster, err := c.dial()
	if err != nil {
		return err
	}
	defer cluster.Close()
	cluster.RetryTimeout = 0
	follower := continuous.Follower{
		Source: &continuous.API{Client: cluster, Place: placeName(c.Dest)}, Store: store, Recipients: recipients, SigningKey: signingKey,
		Every: segmentEvery, Retention: retentionDefault, Logger: slog.New(slog.NewJSONHandler(os.Stderr, nil)),
	}
	if c.Retention != nil {
		follower.Retention = *c.Retention
	}
	if signingKey == nil {
		follower.Logger.Warn("the backup is not signed, so whoever can write to its store could forge it, and only --allow-unsigned reads it", "missing", signingKeyVariable)
	}
	if err = follower.Run(ctx); err != nil {
		err = fmt.Errorf("%s: %w", c.Dest, err)
	}
	if errors.Is(err, continuous.ErrTakenOver) {
		return takenOverError{err}
	}
	return err
}

// placeName tells apart folders that have one path on different machines.
func placeName(dest string) string {
	if host, err := os.Hostname(); err == nil && !isURL(dest) {
		return host + ":" + dest
	}
	return dest
}

// takenOverError has the status after which deploy/lanternhold-backup.service does not restart.
type takenOverError struct{ error }

func (takenOverError) ExitCode() int { return 3 }
