package bridge

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
)

// DryRun says what the first pass would change, and fails if the move would. It changes nothing in the cluster or the database.
func (b *Bridge) DryRun(ctx context.Context) (report string, _ error) {
	review, err := b.review(ctx)
	if err != nil {
		return "", err
	}
	plan, err := b.reconcile.plan(ctx)
	if err != nil {
		return "", err
	}
	report = plan.String() + b.describeUnreadable(plan.Files)
	ofPeers, err := b.reviewPeers(ctx)
	for _, warning := range append(review.Warnings, ofPeers...) {
		report += "WARNING: " + warning + "\n"
	}
	return report, errors.Join(err, review.refusal(), b.checkSettled(ctx), b.checkContinuity(ctx))
}

// checkContinuity returns the refusal that resume would give.
func (b *Bridge) checkContinuity(ctx context.Context) error {
	if err := b.checkCluster(ctx); err != nil {
		return err
	}
	if _, movedIn, _ := b.state(ctx); !movedIn { // checkSettled has any error
		return nil
	}
	found, err := b.findReusedIDs(ctx)
	if err != nil || found.harmless() {
		return err
	}
	return b.refuseReusedIDs(&found)
}

func (b *Bridge) describeUnreadable(torrents []Torrent) string {
	var first error
	unreadable := count(torrents, func(t Torrent) bool {
		file, err := os.OpenInRoot(b.Torrents, t.File)
		if err == nil {
			err = file.Close()
		}
		if first == nil {
			first = err
		}
		return err != nil
	})
	if unreadable == 0 {
		return ""
	}
	return fmt.Sprintf("WARNING: %d of those %d torrent files are missing from --torrents or cannot be read, so witnesses could not audit their torrents (%v)\n",
		unreadable, len(torrents), first)
}

// checkSettled returns the refusal that adoptEnforcement or skipEarlierCredit would give.
func (b *Bridge) checkSettled(ctx context.Context) error {
	var begun bool
	err := b.DB.QueryRowContext(ctx, "SELECT moved_in OR (SELECT feed FROM lanternhold_cursors) IS NOT NULL FROM lanternhold_state").Scan(&begun)
	if errorNumber(err) == errNoSuchTable {
		_, begun, err = b.state(ctx) // tables of version 1 have no cursors
	}
	if errorNumber(err) == errNoSuchTable || errors.Is(err, sql.ErrNoRows) {
		err = nil
	}
	if err != nil || begun {
		return err
	}
	if b.Enforcement == "" {
		return errNoEnforcement
	}
	if consumed, err := b.HasColumn(ctx, "lanternhold_members", "awarded"); err != nil || consumed {
		return err
	}
	earlier, _, err := b.earlierTotals(ctx)
	if err != nil {
		return err
	}
	return refuseUnsettled(earlier)
}
