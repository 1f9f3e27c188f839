package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup"
	"github.com/lanternhold/lanternhold/internal/backup/continuous"
	"github.com/lanternhold/lanternhold/internal/node/budget"
	"github.com/lanternhold/lanternhold/internal/node/config"
)

// faultsShownMax keeps the report of a lost folder readable.
const faultsShownMax = 20

// keepBudget has a command that loads shards keep within a node's budget, or else within what its machine and its cgroups leave.
func keepBudget(configured config.MemoryBudget) {
	bytes := int64(budget.Find(os.DirFS("/"), uint64(configured)))
	const outsideHeapShare = 10 // the archives' caches, and the program itself
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), bytes-bytes/outsideHeapShare))
}

// backupSource is the arguments of the commands that read a backup.
type backupSource struct {
	gapsFlag
	Backup        string     `arg:"" place:"" help:"A backup's file, or a continuous backup's folder or s3://BUCKET/PREFIX."`
	Identity      string     `type:"existingfile" placeholder:"FILE" help:"The private key of a continuous backup, from keygen."`
	Until         *time.Time `xor:"moment" placeholder:"TIME" help:"The moment of a continuous backup, in RFC 3339. The default is its last."`
	BeforeEntry   *uint64    `xor:"moment" placeholder:"N" help:"Or the moment just before this entry of the whole audit log."`
	AllowUnsigned bool       `help:"Check no signature of a continuous backup. Whoever could write to its store may then have made it."`
	bucketFlags
}

func isURL(place string) bool { return strings.Contains(place, "://") }

// isContinuous also refuses flags that do not fit the kind of backup.
func (s *backupSource) isContinuous() (bool, error) {
	if !isURL(s.Backup) {
		info, err := os.Stat(s.Backup)
		switch chosen := s.Identity != "" || s.Until != nil || s.BeforeEntry != nil; {
		case err != nil:
			return false, err
		case !info.IsDir() && chosen:
			return false, fmt.Errorf("%s is one file, and --identity, --until and --before-entry are for a continuous backup", s.Backup)
		case !info.IsDir():
			return false, nil
		}
	}
	switch {
	case s.Identity == "":
		return false, errors.New("a continuous backup needs --identity, with the file that `lanternhold keygen` wrote")
	case s.BeforeEntry != nil && *s.BeforeEntry == 0:
		return false, errors.New("--before-entry must be 1 or more")
	}
	return true, nil
}

func (s *backupSource) openContinuous(ctx context.Context) (*continuous.Reader, error) {
	keys, err := continuous.ReadKeys(s.Identity)
	if err != nil {
		return nil, err
	}
	store, err := s.open(s.Backup)
	if err != nil {
		return nil, err
	}
	keys.AllowUnsigned = s.AllowUnsigned
	reader, err := continuous.Open(ctx, store, keys)
	switch {
	case errors.Is(err, continuous.ErrNoSigningKey):
		return nil, fmt.Errorf("%s: %w; if %s never had the line %q, and you trust the store, --allow-unsigned reads the backup",
			s.Backup, err, s.Identity, continuous.SigningKeyComment)
	case errors.Is(err, continuous.ErrNotSigned):
		return nil, fmt.Errorf("%s: %w; if your follower lacked %s, which is the signing key in %s, --allow-unsigned reads the backup",
			s.Backup, err, signingKeyVariable, s.Identity)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", s.Backup, err)
	}
	return reader, nil
}

func (s *backupSource) moment() (moment backup.Moment) {
	if s.Until != nil {
		moment.UntilMs = max(1, s.Until.UnixMilli())
	}
	if s.BeforeEntry != nil {
		moment.BeforeEntry = *s.BeforeEntry
	}
	return moment
}

// damage makes one error of any faults.
func damage(faults []error) error {
	if len(faults) == 0 {
		return nil
	}
	if more := len(faults) - faultsShownMax; more > 0 {
		faults = append(faults[:faultsShownMax:faultsShownMax], fmt.Errorf("and %d more objects", more))
	}
	return fmt.Errorf("%w: %w", backup.ErrIncomplete, errors.Join(faults...))
}
