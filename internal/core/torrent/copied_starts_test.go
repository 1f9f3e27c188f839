package torrent_test

import "testing"

func TestACopiedStartListsNoClientThatIsKnownToFollowRedirects(t *testing.T) {
	history := []said{{0, 1, start, 0, 0, 0}, {900, 1, stop, 100, 0, 0}, {2000, 1, start, 0, 0, 0}, {3800, 1, periodic, 30, 0, 0},
		{4000, 1, stop, 40, 0, 0}, {5000, 1, start, 0, 0, 0}}
	for name, requests := range map[string][]request{
		"deaf": requestsOf("-UT3550-", history...), "deaf Transmission": requestsOf(transmission4, history...), "Transmission": echoed(transmission4, history...),
	} {
		seeders, _ := rolesAfter(t, requests)
		expectNumber(t, name+": seeders after a resume", seeders, 1)
		seeders, _ = rolesAfter(t, after(requests, copyOf(0, 5)))
		expectNumber(t, name+": seeders after a copy", seeders, 0)
	}
}
