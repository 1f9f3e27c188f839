package gazelle

import (
	"context"
	"errors"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

const followed = "the bridge follows OPSnet's Gazelle, which has users_leech_stats, torrents_leech_stats and a folder of torrent files"

// Review implements bridge.Site. It names the relatives that keep totals in users_main.
func (s *Site) Review(ctx context.Context) (bridge.Review, error) {
	columns, err := bridge.Strings(ctx, s.DB, `SELECT CONCAT(table_name, '.', column_name) FROM information_schema.columns
		WHERE table_schema = DATABASE() AND table_name IN ('users_leech_stats', 'users_main') AND column_name IN ('Uploaded', 'BonusUploaded') ORDER BY 1`)
	switch {
	case err != nil || len(columns) == 0 || columns[0] == "users_leech_stats.Uploaded":
		return bridge.Review{}, err
	case columns[0] == "users_main.BonusUploaded":
		return bridge.Review{}, errors.New("this is GazellePW's schema, with totals in users_main, torrent files in the database and partial freeleech; " + followed)
	}
	return bridge.Review{}, errors.New("this is the original Gazelle's schema (What.CD's), with totals in users_main and torrent files in the database; " + followed)
}
