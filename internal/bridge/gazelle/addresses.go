package gazelle

import (
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/bridge"
)

// AddressSources implements bridge.Site. These hold the addresses of a member's visits, and recent versions have no history in this database.
// user_seedbox is no source: the site fills it from xbt_files_users, without the member's word.
func (*Site) AddressSources() []bridge.AddressSource {
	return []bridge.AddressSource{
		{Table: "users_history_ips", Member: "UserID", Address: "IP", Order: "StartTime", Parse: parseVisit},
		{Table: "users_main", Member: "ID", Address: "IP", Parse: parseVisit},
		{Table: "users_sessions", Member: "UserID", Address: "IP", Order: "LastUpdate", Parse: parseVisit},
	}
}

// parseVisit passes over what the site writes in place of an address that it does not record.
func parseVisit(text string) (addr netip.Addr) {
	if text != "127.0.0.1" {
		addr, _ = netip.ParseAddr(text) // the zero address is none
	}
	return addr
}
