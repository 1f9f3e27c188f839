package bridge

import (
	"context"
	"errors"
	"fmt"

	"github.com/lanternhold/lanternhold/internal/api/client"
)

// A new cluster convicts. A site that has not thought about that would learn of it from its members.
var errNoEnforcement = errors.New("choose what happens to upload that nothing backs, with --enforcement: observe pays all of it, " +
	"hold withholds it, and convict also convicts cheats. The report of a trial shows what each would do (docs/trying.md)")

// adoptEnforcement comes before the move. Afterwards that is for the site's staff to change.
func (b *Bridge) adoptEnforcement(ctx context.Context) error {
	if b.Enforcement == "" {
		return errNoEnforcement
	}
	rules, err := b.Rules(ctx)
	if err != nil || rules.Enforcement == b.Enforcement {
		return err
	}
	err = b.asHolder(ctx, func(ctx context.Context) error {
		return b.Patch(ctx, SettingsPath, map[string]any{"enforcement": b.Enforcement})
	})
	if _, refused := errors.AsType[*client.Error](err); refused {
		return fmt.Errorf("the cluster's enforcement is %s, so first run \"lanternhold policy set --enforcement %s\": %w", rules.Enforcement, b.Enforcement, err)
	}
	return err
}
