package console

import "testing"

func TestTheAuditLogSpellsOutAmountsAndShowsNoSeen(t *testing.T) {
	for detail, want := range map[string]string{
		`{"reason":"5000","seen":"AAEAgAE"}`:                                         "reason: 5000",
		`{"download":-1500000,"upload":9}`:                                           "download: −1.5 MB; upload: 9 B",
		`{"allowance_bytes":2000000000,"held_expiry_ms":0}`:                          "allowance bytes: 2.0 GB; held expiry: 0",
		`{"bytes_per_sec":1000000,"inputs_kept_ms":864000000}`:                       "bytes per sec: 1.0 MB/s; inputs kept: 10 days",
		`{"torrents":["abababababababababababababababababababab"],"up_to":40000000}`: "torrents: ababababab; up to: 40.0 MB",
	} {
		if got := detailOf(detail); got != want {
			t.Errorf("%s reads %q", detail, got)
		}
	}
}
