package bridge

import "context"

// The site's tables do not have the sitewide multipliers, and the end of a restore's move charges downloads
// by them. So the bridge keeps those that it last saw as marks, and sends them to a restored cluster.

// These name both the marks and the settings.
const (
	upPercent   = "up_percent"
	downPercent = "down_percent"
)

// unseenPercent is such a mark's first value.
const unseenPercent = "-1"

func noteMultipliers(tx *Tx, rules *Rules) {
	if !rules.UpFromBackup {
		tx.setMark(upPercent, rules.UpPercent)
	}
	if !rules.DownFromBackup {
		tx.setMark(downPercent, rules.DownPercent)
	}
}

// repeatMultipliers leaves alone one that staff have set since the restore.
func (b *Bridge) repeatMultipliers(ctx context.Context, rules *Rules) error {
	change := map[string]int64{}
	for name, fromBackup := range map[string]bool{upPercent: rules.UpFromBackup, downPercent: rules.DownFromBackup} {
		if !fromBackup {
			continue
		}
		var percent int64
		if err := b.DB.QueryRowContext(ctx, "SELECT value FROM lanternhold_marks WHERE name = ?", name).Scan(&percent); err != nil {
			return err
		}
		if percent >= 0 {
			change[name] = percent
		}
	}
	if len(change) == 0 {
		return nil
	}
	return b.Patch(ctx, SettingsPath, change)
}
