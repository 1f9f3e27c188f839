package bridge

import "context"

// The site's tables do not have the sitewide multipliers. So the bridge keeps those that it last saw as marks,
// and sends them to a restored cluster.

// These name both the marks and the settings.
const (
	upPercent   = "up_percent"
	downPercent = "down_percent"
)

// seenAt follows such a name in that of the mark for when it was last seen.
const seenAt = "_seen"

func noteMultipliers(tx *Tx, rules *Rules, readAtMs int64) {
	note := func(name string, percent int64, fromBackup bool) {
		if !fromBackup {
			tx.setMark(name, percent)
			tx.setMark(name+seenAt, readAtMs)
		}
	}
	note(upPercent, rules.UpPercent, rules.UpFromBackup)
	note(downPercent, rules.DownPercent, rules.DownFromBackup)
}

// repeatMultipliers leaves alone one that was last seen before the backup. The cluster keeps one that staff have set since the restore.
func (b *Bridge) repeatMultipliers(ctx context.Context, rules *Rules) error {
	change := map[string]int64{}
	for name, fromBackup := range map[string]bool{upPercent: rules.UpFromBackup, downPercent: rules.DownFromBackup} {
		if !fromBackup {
			continue
		}
		var percent, seenAtMs int64
		if err := b.transact(ctx, func(tx *Tx) { percent, seenAtMs = tx.mark(name, ""), tx.mark(name+seenAt, "") }); err != nil {
			return err
		}
		if seenAtMs > rules.RestoredToMs {
			change["lost_"+name] = percent
		}
	}
	if len(change) == 0 {
		return nil
	}
	return b.asHolder(ctx, func(ctx context.Context) error { return b.Patch(ctx, SettingsPath, change) })
}
